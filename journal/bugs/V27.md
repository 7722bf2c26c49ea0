# V27. A guest's migration is refused while a writer tries to start on an image that it reads

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_an_arriving_reader_outwaits_a_writer_that_tries_to_start` in `tests/test_libvirt_changes.py`; `test_a_lun_and_a_base_stay_guarded_under_load_while_the_disks_fail` in `tests/libvirt/image_stories.py`
- **Found by:** the libvirt suite

## How it showed

The story failed once, with "an earlier request on host host-2 is waiting for it". The guest stayed at its source.

## Cause

A writer that waits keeps new readers out. The destination waited 6 s for its shares, which is just as long as the writer's start does.

## Fix

It waits 30 s, as for the guest's other leases.

## Cost

A migration whose shares cannot be had is refused 24 s later. The guest runs on meanwhile.
