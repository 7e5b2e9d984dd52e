# 2657. A restore let strangers in

**Who found it.** An independent test of the clients, on real processes.

- **An existing folder got its mode at once, but its group and ACL last.** Meanwhile its old group read the restored files. It is now private until then if it lets in
  anybody whom its original kept out (`a_folders_old_group_and_acl_let_nobody_in_during_a_restore`). To close every folder would stop a live tree's readers.
- **A user with `CAP_CHOWN` restored another token's set-uid programs of root,** since only root was thought able to. The check now asks for that capability
  (`a_user_who_may_set_owners_makes_no_set_id_program_of_another_token`).
