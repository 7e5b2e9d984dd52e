# `--exclude` left out the wrong files

*2027-01-05*

**How it showed.** In a backup of `/data`, the line `/data/*.csv` dropped `/data/results.csv`, and `{a,b}` dropped `a`.
Git does neither.

**Cause.** The top's path was stripped from every pattern, and the library expands braces.

**Fix.** Braces are escaped. Lines of `--exclude-from` are never stripped. A pattern of `--exclude` still is, unless the
tree has a folder of that path, in which case it is refused.

**Test.** `odd_files::patterns_mean_what_they_do_to_git`.

**Cost.** Lists that relied on either now exclude less.
