"""Checks Tenure from outside, by its documents alone. See docs/dev/black-box.md."""
