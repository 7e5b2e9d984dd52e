# 4913. `verify` called a sealed version broken that restores

Found by a test of the recovery procedures on real processes. An administrator has no tenant's secret, and `verify_with_substitutes` then said "does not restore" for
"cannot tell". The manual's next step was to remove the version.

It now has two more answers. A spare's tree can be checked without the secret, so a whole one of the version's size is named. Otherwise `verify` says that the owner must try a restore first.
`a_version_that_has_lost_bases_restores_from_a_spare…` shows both.
