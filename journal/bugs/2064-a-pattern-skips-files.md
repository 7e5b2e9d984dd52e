# 2064. A restore by pattern skips files

**Found by** an independent test of the backup client. `M?ller` missed `Müller`, and `notes{,.bak}` missed `notes`.

**Cause.** The library matches bytes, and drops empty choices by default.

**Fix.** Its expression is matched against text, with empty choices.

**Test.** `a_pattern_goes_by_characters_and_may_have_an_empty_choice`.
