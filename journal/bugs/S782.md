# S782. A host whose libvirt can start no guest looks healthy, and takes lost guests

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_an_upgrade_shows_at_once_though_no_libvirtd_runs` in `tests/test_libvirt_releases.py`; `test_a_host_that_can_start_no_guest_says_so_and_takes_none` in `tests/libvirt/qualify_stories.py`
- **Found by:** a trial by an operator's lights, made by a model that wrote none of the code

## How it showed

After an upgrade of libvirt, every start on the host was refused. Only the doctor said so, and only while libvirtd ran.

## Cause

Only root could tell which release ran, and `tenure-ha` asked only whether `virsh` was there.

## Fix

Each of libvirt's daemons notes its standing where any user can read it, and the installed build counts while none runs. Status, the doctor, a metric and `tenure-ha` all ask one function, which also sees a libvirtd that lacks the preloaded library.
