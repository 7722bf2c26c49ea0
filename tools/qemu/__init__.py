"""Debian guests under QEMU's software emulation, and the tests that need a real watchdog."""
