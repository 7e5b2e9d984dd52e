# 3492. A mount's requests wait without a thread

**The problem.** Each request held one of 8 threads while it waited for the grid. With the grid down, readers outlived `SIGKILL` until
`--timeout`, and eight of them kept a cached file from being served.

| Option | Verdict |
|---|---|
| More threads | Moves the limit, and frees no killed reader. |
| Every request as a task of the runtime | [1361](1361-mount-diff-and-times.md) measured 30 s against 14 for `diff -r`. Not measured again. |
| Poll a request once on the thread that read it, and make it a task only if it must wait | Chosen. It needs the library's interface with reply objects. |

**Interrupts do not tell of a kill.** The kernel sends one for a caller's first signal, and none for a later one. To obey it would fail a `stat`
with `EINTR` for any handled signal, and to ignore it would miss the `SIGKILL` that follows. So a waiting request looks at its caller's
pending signals in `/proc`, five times a second. A caller from an outer namespace of processes has no number here, and still waits.

Lookups in one folder now run in parallel, since the kernel's lock between them cannot be left by a signal either. Two lookups of the same
name still wait for each other in the kernel.

## Other answers

- **`access`** was not implemented, so the kernel allowed all. `default_permissions` would lock an ordinary user out of others' files.
- **`statfs`** gives a version's size for paths in it. A total for the mount would need a listing of all keys, and monitors call `statfs` on every mount.
- **What a backup could not read** is listed as a file whose lookup fails. Its true type is not known, and the library has no "unknown". For names
  that were never learnt, as under a missing mount, the listing has one stand-in. Failing the listing at its end was rejected: `cp` reads a
  whole listing before it copies anything of it.
