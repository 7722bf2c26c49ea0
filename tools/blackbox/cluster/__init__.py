"""Runs real disks and hosts, and plays their power switches and watchdog devices."""
