# K621. The preloaded library crashes libvirtd 7.0.0, even with the lock manager off

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_no_private_function_is_disturbed`, `test_no_pool_is_mounted_without_its_lease` in `tests/test_libvirt_releases.py`
- **Found by:** a trial by an operator's lights, made by a model that wrote none of the code

## How it showed

libvirtd 7.0.0 crashed at a guest's start, and at each of its own starts while a guest ran.

## Cause

The library stood in front of 20 private functions under any release, with the arguments that they have in 9.0 and 11.3. In 7.0 the fourth of `virStateInitialize` is a pointer, which it cut down to a `bool`. Others read libvirt's structures.

## Fix

Fifteen of them now have the symbol versions of the tested releases, so the dynamic linker binds no other release to them. The other five never look at their arguments, and pass on ten whole words.

The guards on the C library and on libvirt's public calls stay, since those interfaces never change. With the lock manager on, they still refuse to change an image under an untested release. With it off, they refuse nothing.

A pool's mount gets its lease through a private structure, which is now left alone. So under an untested release libvirtd may not run `mount`.

To have libvirtd run itself again without the library would be simpler still. But it could then wipe an image in use, which it cannot today.

Symbol versions have since given way to [qualifying each build](../qualifying-libvirt.md).

## Cost

Under an untested release, with the lock manager on, no pool is mounted, and a migration away drains at its switch. Neither starts a guest there anyway.
