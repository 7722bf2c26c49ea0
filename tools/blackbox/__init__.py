"""Checks Tenure from outside, by its documents alone. See docs/black-box.md."""
