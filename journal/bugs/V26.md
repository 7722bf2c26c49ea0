# V26. Debian's AppArmor profile keeps libvirtd from running Tenure's programs

- **Status:** fixed
- **Rank:** 3
- **Test:** `libvirt_under_apparmor` in `tools/qemu/confined.py`
- **Found by:** a review of [V20](V20.md)'s fix

## How it showed

On a default Debian 12 host, `virsh vol-create-as` failed with "cannot execute binary /usr/libexec/tenure/libvirt/qemu-img: Permission denied". The hook and the helper of plugs and saves lay in the same folder.

## Cause

The profile lets libvirtd run programs only from a few folders, and judges a link by its target. The libvirt suite runs no AppArmor.

## Fix

The package puts the three programs in `/usr/lib/libvirt`, which the profile allows, and links to them from where they were. No profile is edited.

## Cost

None. An installation from source needs a line in the site's profile, which was not tested.
