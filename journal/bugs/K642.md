# K642. A story waits for an offer that is taken back within a second

- **Status:** fixed
- **Rank:** 5
- **Test:** `test_a_guest_that_qemu_resumes_by_itself_is_still_guarded` in `tests/libvirt/migration_stories.py`
- **Found by:** a trial by an operator's lights, made by a model that wrote none of the code

## How it showed

It failed 8 times of 8 under libvirt 11.3. The guest stayed guarded.

## Cause

The story is older than [R428](R428.md)'s fix, by which the hook's watcher takes back the offer of a guest that runs. It raced with that watcher.

## Fix

It is now two cases, and neither races. One keeps the watcher from running, and migrates the guest while its offer is open, as before. The other demands the take-back first.
