# 2065. An exception in an excluded folder is dropped

**Found by** an independent test that tried what has bitten other backup tools' users. With `cache/` and
`!cache/keep.db`, that file was in no backup, and nothing was said.

**Cause.** As in git, an excluded folder was never entered.

**Fix.** A folder that a later exception names is entered, and all else in it left out. Refusing such lists would have
stopped backups that use a project's `.gitignore`. Any exception that keeps nothing gets a warning.

**Test.** `an_exception_reaches_into_an_excluded_folder_and_keeps_nothing_else`.

**An independent test of the fix** broke its first form, which added lines such as `/home/*/*` to the list. Those also
matched inside what other exceptions kept. Now each path inherits the verdict of the folder above it.
