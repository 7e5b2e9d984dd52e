# A refused deletion stripped governance

*2027-01-05*

**How it showed.** A deletion that bypassed governance was refused for a lock, but the retention was gone, and later any
`write` token could delete the version.

**Cause.** The endpoint lifted the hold in one request, and deleted in another.

**Fix.** One root request may lift a version's hold and delete that version. The leader does both or neither, and logs
both.

**Test.** `test_a_bypass_that_a_lock_refuses_leaves_the_governance`, and
`a_deletion_that_lifts_a_hold_does_both_or_neither` in `protocol/state/tests.rs`.

**Cost.** The peer protocol is 8, since an older leader would only lift the hold.
