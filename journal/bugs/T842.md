# T842. Reloads are refused for `[image_names]` with no way out but to leave

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_reload_renames_no_folder_nor_the_files_of_its_mount` in `tests/test_renamed_images.py`
- **Found by:** a tester of these fixes, who wrote none of the code

## How it showed

After [T785](T785.md)'s crash, a mistyped line could neither stay nor go. Adding `pool-10` beside `pool-9` asked for a stop of every user.

## Cause

[T780](T780.md)'s check demanded lines that the parser refuses, and gave one remedy for every refusal.

## Fix

A mistyped line that names nothing is dropped. The new folder's refusal now asks only for a name that sorts later.

## Cost

That refusal stays. The files of a mount go by its first name, so a held file that moved to the new folder would seem free.
