# 3303. Printed secrets were open to all

**Who found it.** An independent test of the clients, on real processes.

`secret print >FILE` and `s3 env >FILE` left the file with mode 0644. Only `token create` made its stdout private, and now all three do.

**Test.** `a_secret_that_is_printed_into_a_file_is_private`.
