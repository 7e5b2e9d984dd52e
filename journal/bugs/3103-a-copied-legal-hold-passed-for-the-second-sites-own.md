# 3103. A copied legal hold passed for the second site's own, and the reverse

**Who found it.** An independent test of `sync` ([2460](2460-a-held-copy-missed-its-originals-legal-hold.md)), and reading the
code for the same mistake. A test of the clients found that `ls` showed no hold at all.

**How it showed.** A mirror never lifted a copied legal hold if the second site had given the copy a retention or a tag. And
it did lift one that the second site had set too, since that request changed nothing and was not stored.

**The cause.** A root knows only that some part of its hold is its own.

**The fix.** S3's annotation also says whether the legal hold is only copied. Setting one at the second site clears that.
`--deletions` lifts a copied one, and leaves the retention. `ls` shows holds as it does locks.

**What is left.** A legal hold stays if it was copied onto a hold from the block API, or before annotations had this field.

**The cost.** One byte at the end of an annotation, which older releases pass over.

**The test.** `a_mirror_lifts_the_legal_holds_that_it_has_copied_and_no_others`.
