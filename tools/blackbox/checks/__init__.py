"""Judges a record. Nothing here touches a process."""
