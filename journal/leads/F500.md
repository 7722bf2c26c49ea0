# F500. A host could not leave for 60 s after it had parked its guest

This is a lead, of rank 4. `test_parked_guests_come_back_after_a_maintenance` showed it in one run of eight, under libvirt 12.9.

## How it showed

`tenure park` succeeded, and `tenure leave` then failed for 60 s. The story kept neither its words nor the status.

## Cause

It is not known. A leave is refused until the ended QEMU's writes have ended, which for the rig's FUSE files can take a `sync` of the whole machine. `.ci/run` and two builds ran on that machine then. Nothing shows that this was the wait.

## Left to try

Repeat the story under load. It now prints the host's status, which says what each lease waits for.
