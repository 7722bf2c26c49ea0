# R144. Hosts that give one image different names are not always caught

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_host_that_has_swapped_two_names_is_refused`, `test_outside_a_lab_a_drive_with_no_identity_is_refused`, `test_a_drive_that_is_called_local_keeps_its_identity`, `test_the_reload_from_the_last_release_refuses_such_a_drive_first` in `tests/test_carried_names.py`
- **Found by:** the work on [R143](R143.md)

## How it showed

It is the rest of R143. Two hosts had the same two names, each for the other's storage, and both were granted one file. So were two of which one called the storage `local`.

## Cause

Only storage that shows no identity gets a name, and paths are each host's own. So these two hosts see just what two correct ones would, whose paths lead to different storage. Only the storage can tell them apart.

## Fix

| Storage | Now |
| --- | --- |
| A named folder, and each mount in it | Carries its name in `.tenure-name`. The first host to use it makes that file exclusively, and each request reads it. |
| A file server's folder that is called `local` | Carries that, with its host's name |
| A drive or a lone file with no identity, named or `local` | Is refused as an image |
| A drive with an identity that is called `local` | Keeps its lease |

The reload from 0.4.1 writes each folder's file, and is refused if a name disagrees or a named drive is present. Otherwise a running guest would be refused only at its next failover.

| Option | Why not |
| --- | --- |
| Have the operator write each file | It is no safer, since any name will do as long as all hosts agree. Every set-up of 0.4.1 would have been refused. |
| An extended attribute | FUSE often has none, and nor has a drive. |
| Read the file once, at the daemon's start | A folder can be mounted again, from other storage. |
| Have the client read it | It has no settings, so it could not write the first one. Programs that are linked with 0.4.1 would be refused. |

A daemon whose watchdog is a stand-in still takes the name of a drive or a lone file on trust, as it does lock disks with no WWID. A lab's drives are loop devices.

A host of 0.4.1 reads no such file, so it is caught only at its reload. [S310](S310.md) was the case of a host that mounts only a folder inside.

## Cost

One short process for each request that names such a file, which reads one small file in each folder up to its mount. If the server stalls, the request is refused after 5 s.
