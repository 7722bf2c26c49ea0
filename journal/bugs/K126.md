# K126. Some expected failures are not strict, and the SAN suite has not had a whole run

- **Status:** open
- **Rank:** 5
- **Test:** `test_every_expected_failure_is_strict` in `tests/test_strictness.py`
- **Found by:** a reader of the journal and the tests' history, who wrote none of the code
- **Known issue:** Over half of the SAN suite has not run on this code, and two bugs of the soak show only now and then.

## How it showed

Expected failures in `tests/slow` may pass unnoticed. Two stories of shared LVM under faults were never finished under QEMU.

## Cause

Those bugs show only in some runs. The stories need a core for each guest, and the SAN suite about four hours of them.

## Fix

In part. The four LVM stories that check something have passed. On a full machine, one of those and two of the SAN's first failed, as a guest took over 180 s to boot.

Of the SAN's 53 stories, 23 have run and passed. `cut_iscsi` and `cut_nvme` had first to be mended, as they waited for renewals at least 2 s apart. Three of its takeovers took 76, 82 and 112 s on that machine, which those stories allow. They were not traced.

These have not run: `hang_either_path`, `resend_on_iscsi`, `resend_on_nvme`, `outage_on_nfs`, `rename_on_nfs`, `leave_while_one_array_is_down`, `release_after_a_break_on_nvme`, `full_thin_pool`, `held_write`, `local_snapshot`, `doctor_on_nvme`, `queues_of_images`, `nfs_with_default_slots`, `idle_nfs_with_default_slots`, `queues_beside_disks_on_nbd`, `lun_moves_under_a_path`, `crash_while_a_path_hangs`, `crash_while_nfs_has_a_write`, `nfs_write_outlives_its_daemon`, `aio_with_a_reader`, `direct_write_to_nfs_4_0`, `direct_write_to_smb`, `discard_on_nfs`, `dead_mount_with_no_write`, `success_with_a_cached_write`, `success_with_a_mapped_write_to_nfs`, `forced_reboot_that_hangs`, `cut_off_holder_on_nvme`, `images_on_nvme`, `migrations_on_nvme`.

Of seven expected failures that were not strict, three are left, all in the hour-long soaks. Z1 has a story beside its own. N7 and N8 have none, and a strict mark on them would only make a flaky test.
K22's is simulated, and so is now strict. O10, T501 and R920 each have a story in place of theirs.

## Cost

None so far.
