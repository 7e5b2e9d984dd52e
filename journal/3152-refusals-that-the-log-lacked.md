# 3152. The audit log lacked some refusals and reads

**Found by** two independent tests of the clients.

| What left no entry | Cause | Fix |
|---|---|---|
| A deletion by a `read` or `watch` token | The gRPC server refused `WriteRoot` by the role, before the gateway saw its key | It leaves that to the gateway |
| A displacement that names a key outside its token's prefix | Only the request's own key was checked where refusals are logged | The other check logs too |
| An administrator's `files --versions`, by its key | A gateway knows the key of a read only from a lookup, and this command lists | It looks each version up |

A raw client that only lists is still logged by its domain alone, since a read names nothing but addresses.

**Tests,** in `access.rs`: `a_refused_deletion_is_logged_whatever_the_role_and_wherever_it_names_the_key` and `an_administrators_search_of_a_tenants_versions_is_logged_with_its_key`.
