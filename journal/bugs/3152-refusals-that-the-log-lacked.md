# 3152. The audit log lacked some refusals and reads

**Found by** two independent tests of the clients.

| What left no entry | Cause | Fix |
|---|---|---|
| A deletion by a `read` or `watch` token | The gRPC server refused `WriteRoot` by the role, before the gateway saw its key | It leaves that to the gateway |
| A displacement that names a key outside its token's prefix | Only the request's own key was checked where refusals are logged | The other check logs too |
| An administrator's `files --versions`, by its key | A gateway knows the key of a read only from a lookup, and this command lists | It looks each version up |

**Undone for `watch`.** `a_call_that_its_role_forbids_is_refused_before_its_body_has_come` failed: such a token could then make a gateway wait for a request's body, and hold
room for it. That guard matters more than the entry, whose key is in the body. A `read` token could do that already, by a lookup.

A raw client that only lists is still logged by its domain alone, since a read names nothing but addresses.

**Tests,** in `access.rs`: `a_refused_deletion_is_logged_for_a_reader_too_and_wherever_it_names_the_key` and `an_administrators_search_of_a_tenants_versions_is_logged_with_its_key`.
