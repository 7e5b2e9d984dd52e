# 2075. `abandon` names only 500 lost keys

**Found by** an independent test of the operator's procedures. The guide says to save that list.

**Cause.** The bound allowed for keys of the greatest length.

**Fix.** It is now a bound on bytes, which some 30,000 usual keys fit.

**Test.** `the_preview_names_hundreds_of_keys_to_the_last`.
