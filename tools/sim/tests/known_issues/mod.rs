//! Scenarios that show the README's known issues, and so are expected to fail. `scripts/check/known-issues` runs them.

mod overload_with_another_seed;
