# T26. Two commits to one base let one rewrite it under the other guest

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_no_writer_comes_between_a_guests_share_and_its_exclusive_lease` in `tests/test_libvirt_changes.py`; `test_two_commits_to_one_base_by_two_paths_are_both_refused` in `tests/libvirt/snapshot_stories.py`
- **Found by:** tests of the clients and connectors

## How it showed

Two guests reached one base by two paths, and both were told to commit. One succeeded, and the other ran on with no share. The quick test showed the same for a writer that waits to start, at a commit and at a snapshot. It failed both ways without the fix.

## Cause

A lease changes its mode by a release and an acquire. The image's automatic lease was to keep writers out meanwhile, but that goes by the path, and a network image has none.

## Fix

Each identity lease has a gate, which is another lease (`gates.h`). A guest holds it while it changes the mode, and whoever takes the identity lease afresh for writing takes the gate with it, all or none. A guest that cannot get its share back keeps the gate.

## Cost

A start takes and releases one more lease for each writable image. A handover does not. Hosts of release 0.2.0 know neither identity leases nor gates.
