"""What the scripts that measure Gridvault have in common. See docs/benchmarks.md."""
