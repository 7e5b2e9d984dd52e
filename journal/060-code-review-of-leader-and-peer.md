# Code review of the leader, the peer and the state machine

*2027-01-04*

**The problem.** The three journeys of ARCHITECTURE.md were followed through the code by someone who had not seen it.
Several files held three ideas each, and the one decision that deletes data, a release, was a closure inside a request
handler, where only a whole simulated grid could test it.

**How to move code without changing it.** Tests say that nothing they look for broke. The simulator can say more: it
hashes every message and every write with its virtual time. It now prints that hash, and each move of code in the
leader, the store and the state left it the same over 36 seeds.

**What reading found,** none of it by a test, and none losing data:

- **Fills of different supernodes shared a lock.** It was keyed by the container's number, which is unique only along
  one lineage. The two children of a split have the same terms, numbers and disks, so their rewrites took turns, and an
  urgent repair could wait 30 s behind another supernode's. It is now keyed by the file. We did not measure the gain.
- **A proposal that nobody waited for any more still took room in a batch.** On a nearly full disk the next could then
  be refused as `Full` instead of going into the following batch.
- **A lost block in an inherited container** kept its leader surveying every 900 ms for ever, as if a split were
  unfinished.
- **A write signed its receipts before it had checked a hash,** and overwrote them afterwards. It was right, but one
  early return away from breaking R2. It now signs last.

**Left as it is.** A second loop looks at the holders while the first chores run (`finish_first_look`). Running surveys
apart from chores altogether would remove it, but then a survey could see half a rewrite, and every comparison would
need an argument for that. Ten lines seemed the smaller price.
