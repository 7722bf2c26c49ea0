# T1029. A guest never gets a definition if libvirtd hangs for 100 s after its start

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_it_is_published_however_often_libvirtd_fails_to_answer` in `tests/test_libvirt_definitions.py`
- **Found by:** a tester of guests, who wrote none of the code

## How it showed

Under real libvirt, with libvirtd stopped for 110 s.

## Cause

The publisher gave up after three failures of `virsh dumpxml`.

## Fix

It reports the third failure, and goes on trying for as long as the guest runs. It gives up only if there is no `virsh`.

## Cost

One `virsh` every 5 s for each such guest, while libvirtd is down.
