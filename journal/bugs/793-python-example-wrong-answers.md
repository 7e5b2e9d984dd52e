# 793. The Python example restored a delete marker, and stored half an input

**How it showed.** A tester, on real processes, ran `examples/python/tree.py`. Its `get` exited with 0 for an S3 delete
marker, with no bytes, and for a directory. Its `put` acknowledged half of a non-blocking input.

**Cause.** It never looked at a root's metadata, and neither `docs/api.md` nor the `.proto` said that a reader must. And it
took the `None` of a read that would block for the end.

**Fix.** The documents list the marks. `tree.py` treats markers, directories and incomplete versions as `gridvault get`
does, and refuses an input that would block. `recover.py` lists no markers, says if a stream is a directory's, and fails
after writing one that is incomplete. Both write through a buffer, since under `python -u` a short write lost the rest.

**Test.** `scripts/check/python-example`.

**Cost.** None.
