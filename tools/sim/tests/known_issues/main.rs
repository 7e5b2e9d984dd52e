//! Scenarios that show the bugs of docs/known-issues.md, and so are expected to fail. `scripts/check/known-issues` runs them.

mod overload_with_another_seed;
