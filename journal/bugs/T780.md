# T780. A reload that edits `[image_names]` frees an image that is held

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_folder_keeps_its_name_until_its_host_leaves`, `test_and_so_does_a_partition` in `tests/test_renamed_images.py`
- **Found by:** a tester of the operator's tools, who wrote none of the code

## How it showed

A file in a named folder was held. Every host then named an inner folder too, or changed the name, and reloaded. A second host was granted the file.

## Cause

An image's leases are named for its identity, and so for that name. Nothing compared the new names with the old. libvirt and LVM read the edit even with no reload.

## Fix

The daemon notes the names in use beside its socket. A reload is refused if it would change or take away any identity that they give, whether or not this host holds the image. A daemon that resumes after a crash keeps them, and so do libvirt and LVM.

Keeping the old names after a reload that succeeds was considered. That is unsafe too if the path now leads to other storage, so the operator must be stopped.

## Cost

A name changes only when its host leaves and joins again. Hosts must still agree on their names: see [R143](R143.md).
