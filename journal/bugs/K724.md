# K724. A name with an image takes only the name, if the host does not know the image's folder

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_file_has_its_identity_through_a_bind_mount`, `test_a_host_that_lacks_a_folders_line_is_refused_its_files`, `test_so_is_a_name_with_a_shared_file_that_no_host_has_used`, `test_and_a_name_that_is_its_path` in `tests/test_claimed_images.py`; `test_a_name_is_refused_if_its_image_is_missing` in `tests/test_image_paths.py`
- **Found by:** a tester of 0.5.0

## How it showed

One host held a file in a named folder. Another reached the folder by a bind mount, or lacked its line. `elect --image` and a lease named for the path were both granted there, and wrote the file.

## Cause

Only the client's own path was matched against `[image_names]`. An image for which no identity was found was dropped from the request.

## Fix

The daemon follows the two tables of mounts to its own path for the file. A name is refused if its image is missing, is a file on shared storage with no identity, or lies under a `.tenure-name` that this host has no line for.

`test_a_name_is_granted_if_its_image_stays_missing` demanded the bug, and now demands the refusal. The tests' made-up tables of mounts had no root, and now have one.

## Cost

`elect --image` needs its image to be there, so a command can no longer make or activate it. A lease that is named for a file on FUSE needs that folder in `[image_names]`. A request for a local file looks for `.tenure-name` in each folder above it.
