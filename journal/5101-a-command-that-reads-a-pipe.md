# 5101. A command that reads a pipe

**The problem.** A test of S3 and retention on real processes ran `dump | gridvault put KEY --replace -- gzip` with a dump that died. gzip exited 0,
and the whole dump was deleted. But stdin is a pipe under cron, ssh and `while read` too, and those backups must stay proved.

| Option | Why it lost |
|---|---|
| Unproved whenever stdin is a pipe | Nightly jobs would pile up. |
| Pass stdin on through a pipe of `put`'s own | It takes the loop's next lines, unless every byte is mirrored with `tee`. It misses a dump that dies before its first byte. |
| inotify on the pipe | It misses that dump too, and `splice` on older kernels. |
| **Look whether the pipe has ended when the command is done** | Chosen. The harm is an end that passes for the dump's, and a pipe with a byte or a writer has shown none. |

A pipe that has ended before the command starts is cron's, a loop's last turn, or a dump that could not connect. The command then gets an empty file
in its place, whose time of access tells whether it tried to read. The pipe with which the session began is exempt, since `ssh host dump` under cron reads its
stdin unasked. A test of this fix found that `dump | su -c` begins a session too, so one that a shell, `su` or the like has begun is not exempt. Nor is
one of another user, whose descriptors cannot be seen: cron's `sudo -u backup gridvault put KEY -- ssh ...` needs `</dev/null`.

Python closes a child's unused stdin only after starting it, so on a busy machine some of 900 `put -- echo` saw their pipe end midway, and were unproved. `put` now waits up to half a
second for an empty pipe's first byte or its end. Each `put` under an ssh whose stdin stays open costs that much.

**What remains.** `dump | ssh host gridvault put KEY -- gzip` looks like an idle ssh if the dump dies before its first byte and before gzip starts. On
Windows, any pipe that has ended by then passes. An idle pipe whose writer leaves during the command makes the version unproved, with a warning.

**The test** is `r25_a_command_is_unproved_if_it_has_read_a_pipe_to_its_end_and_only_then`.
