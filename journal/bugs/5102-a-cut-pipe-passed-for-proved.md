# 5102. A cut pipe passed for proved in three ways

**Who found it.** Tests of S3 and retention on real processes, and a reading of the changelog.

**How it showed.** In each case a dump died half way, and retention then deleted the whole one for it.

| The cut dump came | Cause | Fix | Test |
|---|---|---|---|
| Through `put KEY -- gzip` | `put` believed any command | [5101](../5101-a-command-that-reads-a-pipe.md) | `r25_a_command_is_unproved_if_it_has_read_a_pipe_to_its_end_and_only_then` |
| As S3's copy, whole or in parts | The endpoint gave each object fresh facts | The copy, or the part and its object, is unproved if the source displaces nothing. It replaces nothing either. | `r25_a_copy_through_s3_is_as_unproved_as_its_source` |
| From a client of 9d180e52 | A missing field meant "proved" | A stream with a write order but without `awaits_source` is unproved | `r25_a_stream_is_unproved_if_its_client_could_not_have_said_so` |

1870718e sends nothing for `unproved = false`, but always sends `awaits_source`. A stream without a write order is some other program's, such as the example
in Python, and stays proved. So does an old client's directory: it reads no pipe, and the check for a missing mount takes no unproved predecessor.
