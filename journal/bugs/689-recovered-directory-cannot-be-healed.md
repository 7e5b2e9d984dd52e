# 689. A directory's backup could not be healed from what the recovery tool had read

**How it showed.** Found by a tester, on real processes, who followed the recipe for a drive that has left the grid. The tool
gave the version's whole stream, but `put KEY FILE --base-version N` left the version broken, and nothing else unpacks it.

**Cause.** `put` cuts by content. A directory's stream also has cuts around large files and the catalog, so other leaves came out.

**Fix.** Given a regular file of the version's length, `put` first makes each lost leaf again by the version's own tree.

**Test.** `directories::a_directorys_version_is_healed_from_its_recovered_stream`.

**Cost.** A query for each of the version's leaves (not measured). A pipe still heals only what `put` cuts alike.
