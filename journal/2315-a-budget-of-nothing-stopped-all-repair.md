# 2315. A budget of nothing stopped all repair

**Who found it.** An independent test of the operator's tools.

**How it showed.** With `budget = 0` in the coordinator's file, nothing was repaired. `gridvault budget` refuses that
value.

**Fix.** The coordinator warns and uses the default, as for its other limits: a refusal could keep it down after an
upgrade. A grid that was formed with 0 needs `gridvault budget`, since the file's value counts only then.

**Test.** `no_budget_at_all_is_not_taken`.
