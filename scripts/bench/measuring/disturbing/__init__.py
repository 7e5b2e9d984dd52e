"""The scenarios of `scripts/bench/disturb`.

Each yields its figures, as a name and a value, and then a comparison and a target if it has one.
"""
