# T230. A rescued command puts its old definition back after 10 s

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_rescued_command_undoes_no_change_of_its_definition` in `tests/test_lost.py`
- **Found by:** tests of lost leases and `tenure-ha`

## How it showed

A guest's definition was replaced, or marked as changing, in the first 10 s after its rescue. It then became the old one again, and ready. Another death would have booted an old image.

## Cause

`tenure run` saved its `--definition` late, so as not to settle the rescue too soon.

## Fix

After 10 s it only settles. A definition that differs from the rescue's is saved before the command starts.
