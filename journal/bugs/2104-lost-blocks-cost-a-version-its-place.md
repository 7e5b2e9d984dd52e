# 2104. Lost blocks cost a version its place

**Found by** an independent test of the core, with four nodes given up.

**How it showed.** Retention deleted a key's only complete version, since some of its blocks were out of reach. The disks came back
20 s later.

**Cause.** A version that failed the check counted as not good. So it displaced no good one, but a newer incomplete one displaced it.

**Fix.** The series is judged without the finding, and again with the unfit versions displacing none. A version goes only if it
goes both times. Letting unfit versions displace one another lost: nobody knows which of them a returning disk will mend.

At first `expire` also called a directory unfit whose root says that it has no files, so those piled up.
`a_tree_without_files_is_never_the_one_to_keep` caught that.

**Tests.** `a_version_that_has_lost_blocks_keeps_its_place`, and `finding_versions_unfit_only_adds_to_what_is_kept` on 2,000 seeds.

**Cost.** Broken versions stay until enough whole ones have followed them.
