# 2314. Overwrites through S3 stopped for hours

**Who found it.** An independent test of the S3 endpoint.

**How it showed.** After some 15,800 overwrites of one small object with a long key, each further one gave 503, for
three epochs.

**Cause.** A small write first guessed that its key was new. The grid must remember each refusal (R2), and a token has
64 MiB for those.

**Fix.** The guess is gone: a write looks its key up first, unless the bucket has versioning and the write has no
condition. To guess until the room is used up would leave none for real conflicts.

**Test.** `test_an_overwrite_uses_none_of_a_tokens_room_for_refusals`.

**Cost.** A small put of a new key takes one more lookup. An overwrite takes one root request less.
