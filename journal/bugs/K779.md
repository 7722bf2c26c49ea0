# K779. A guest that outlasts `tenure park` is not parked if it is paused before it stops

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_it_is_parked_though_it_is_paused_before_it_stops` in `tests/test_libvirt_marks.py`; `Marks.AGuestThatIsBeingParkedStaysListedWhileItIsPaused` in `tools/sim/stories/marks_test.cc`
- **Found by:** a tester of 0.5.0

## How it showed

A guest did not hear its power button. It was paused, and then powered off, and left the list with its definition.

## Cause

A pause offers the lease, which took it off the list. And when a QEMU ends, the daemon took its offer back as a stranger would, which drops the definition.

## Fix

The offer of a marked guest stays listed, as that of a migration does, and is taken back with its definition.

## Cost

Other hosts show such a guest as running while it is paused.
