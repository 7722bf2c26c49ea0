# The suites with guests, before release 0.5.0

These are stories of [the SAN](../../docs/dev/san.md) and of [QEMU](../../docs/dev/qemu.md).

Every run is listed, in order. Up to four stories at a time shared 6 cores of a 32-core AMD EPYC virtual machine, whose load was mostly 80 to 310. The guests ran Linux 6.1 in software emulation.
The packages were made by `debian/rules`, but compiled with the flags of `scripts/build`, and so without Debian's hardening.

## The SAN

| Story | Package | Result |
| --- | --- | --- |
| `hidden_writers_on_nfs` | `66bfd809` | **Failed.** The hosts took just over the story's 180 s to join. It had formatted under a mount of NFS 4.2, whose bound makes each drain check long ([W23](../bugs/W23.md)), and its guests were starved. [It now formats under 4.0](../test-changes.md#two-san-stories-that-formatted-under-nfs-42). |
| `sockets_before_the_first_daemon` | `66bfd809` | **Failed.** As it must without D33's fix: the lease waited for a socket from before the daemon. |
| `sockets_before_the_first_daemon` | `66bfd809` with [D33](../bugs/D33.md)'s fix | Passed in 358 s: only the one that was connected again kept the lease. |
| `open_volume` | `66bfd809` | Passed in 1289 s: each opener kept the lease, and nothing else did. |
| `hidden_writers_on_nfs` | `66bfd809` with [D33](../bugs/D33.md)'s fix | Passed in 545 s: each of 4 writers kept the image until it ended. |
| `orphans_on_a_volume` | `66bfd809` | Passed in 2281 s: no write followed the next grant in 50 rounds on a volume. |
| `orphans` | `66bfd809` | Passed in 2339 s: no write followed the next grant in 50 rounds on a map. |
| `open_multipath_map` | `66bfd809` with [D33](../bugs/D33.md)'s fix | Passed in 754 s: no flag stayed, and no lease moved early. |
| `protected_lun` | `66bfd809` with [D33](../bugs/D33.md)'s fix | Passed in 453 s: a LUN, its paths and its partition are read-only from boot. |
| `protected_lun_under_its_holder` | `66bfd809` with [D33](../bugs/D33.md)'s fix | Passed in 263 s: no write of its holder's fails, whatever its paths and the daemons do. |
| `protected_volumes` | `a80b74aa` | Passed in 312 s: plain and thin volumes are made, grown and copied, and only their holder writes them. |
| `protected_in_the_initramfs` | `a80b74aa` | Passed in 327 s: the initramfs sets the flag, unless the system itself is listed. |
| `failed_write_on_nvme` | `a80b74aa` | Passed in 240 s: a release drained only after a failed write. |
| `direct_write_to_nfs_4_0` | `a80b74aa` | **Failed.** [W26](../bugs/W26.md): the lease moved 31.4 s after the write, and the limit is 5 s. The drain took 23 s, while renewals waited up to 1.7 s for the disks. Its checks of safety held. |
| `main_job_on_iscsi` | `a80b74aa` | Passed in 376 s: handover in 3.0 s, reset 41.8 s after the cut, the rival wrote at 47.9 s, 137 writes in order. |

These 52 of its 65 stories are not among those runs: `main_job_on_nvme`, `main_job_on_nfs`, `main_job_all_on_nfs`, `cut_iscsi`, `cut_nvme`, `slow_writes`, `hang_a_path`, `hang_either_path`, `resend_on_iscsi`, `resend_on_nvme`, `restore_while_offline`, `outages_on_iscsi`, `outage_on_nfs`, `rename_on_nfs`, `leave_while_one_array_is_down`, `refused_query`, `release_after_a_break_on_iscsi`, `release_after_a_break_on_nvme`, `stray_partition_table`, `full_thin_pool`, `held_write`, `local_snapshot`, `doctor_on_iscsi`, `doctor_on_nvme`, `queues_of_images`, `nfs_with_default_slots`, `idle_nfs_with_default_slots`, `queues_beside_disks_on_nbd`, `path_returns_to_another_lun`, `lun_moves_under_a_path`, `crash_while_multipath_queues`, `crash_while_a_path_hangs`, `crash_while_nfs_has_a_write`, `nfs_write_outlives_its_daemon`, `aio_with_a_reader`, `direct_write_to_nfs`, `direct_write_to_smb`, `discard_on_nfs`, `dead_mount_with_no_write`, `release_with_queued_aio`, `success_with_a_cached_write`, `success_with_a_mapped_write_to_nfs`, `forced_reboot_that_hangs`, `cut_off_holder_on_iscsi`, `cut_off_holder_on_nvme`, `images_on_iscsi`, `images_on_nvme`, `images_on_nfs`, `migrations_on_iscsi`, `migrations_on_nvme`, `migrations_on_nfs`, `read_only_map_with_an_offline_path`.

## Real drivers and shared LVM

| Story | Package | Result |
| --- | --- | --- |
| `freeze_daemon` | `66bfd809` with [D33](../bugs/D33.md)'s fix | Passed in 285 s: reset after 34.7 s, the rival wrote 5.9 s later. |
| `upgrade` | `66bfd809` with [D33](../bugs/D33.md)'s fix | Passed in 280 s: the same ID and 150 leases, and at most 4.4 s between renewals. |
| `life_of_a_group` | `66bfd809` with [D33](../bugs/D33.md)'s fix | **Failed.** One guest never booted, before Tenure was installed. In 180 s it wrote nothing to its console or its disk, while its twin booted in 34 s. The cause is not known. The rig now saves such a guest's registers. |
| `shut_down` | `a80b74aa` | Passed in 175 s: the rival wrote 4.9 s after the holder's last write. |
| `cut_disks` | `a80b74aa` | Passed in 196 s: reset after 33.3 s, the rival wrote 6.5 s later. |
| `life_of_a_group` | `a80b74aa` | Passed in 379 s: a group was created, converted, renamed and removed, and both hosts left. |
| `life_of_a_node` | `a80b74aa` | Passed in 399 s: fenced in 19.7 s, and in 47.4 s with a frozen daemon; shut down in 9.2 s. |
| `guest_on_a_volume` | `a80b74aa` | Passed in 374 s: a guest started on an exclusive volume, migrated on a shared one, and kept rivals out. |
| `volumes_outlive_the_daemons` | `a80b74aa` | Passed in 676 s: a shutdown took 125 s with a mounted volume, 22 s without. |
| `volumes_through_a_reset_and_a_cut` | `a80b74aa` | Passed in 1072 s: 70 changes and 18 contested activations, one of them 59.9 s after a reset that took 36.1 s. The story sets no limit on that takeover, and why it took so long was not traced. |
| `unsafe_set_ups` | `a80b74aa` | Passed in 86 s: systemd's defaults, an unflushed cache, endless queueing and a bare path were found. |
| `refusals` | `a80b74aa` | Passed in 176 s: busy, held by systemd, missing, softdog, inert and unnumbered were each refused. |
| `crash_during_a_reload` | `a80b74aa` | Passed in 98 s: the daemon was back within 3.2 s. |
| `kill_feeder` | `a80b74aa` | Passed in 178 s: reset after 13.6 s, the rival wrote 40.8 s later. |
| `lose_daemon` | `a80b74aa` | Passed in 187 s: reset after 36.1 s, the rival wrote 5.2 s later. |
| `fail_disks` | `a80b74aa` | Passed in 130 s: reset after 34.2 s, the rival wrote 6.0 s later. |
| `nowayout` | `a80b74aa` | Passed in 287 s: reset after 34.7 s, the rival wrote 4.9 s later. |
| `libvirt_under_apparmor` | `a80b74aa` | **Failed.** The guest started, gained a disk, had its volumes guarded, and was saved and restored. The doctor then had no finding under `guests`, where the story wants one `ok`. By reading, the story is out of date: the doctor withholds that beside a warning under `guest-restart`, which this guest's local disks would give. That was not confirmed, the story is unchanged, and its check for AppArmor's denials was not reached. The guest's journal has no denial. |
| `crash_during_a_stop` | `a80b74aa` | Passed in 111 s: the host kept its lease, and left after the release. |
| `ride_out_a_stall` | `a80b74aa` | Passed in 153 s: no write for 30.0 s, and no reset. |
| `crash_during_a_reboot` | `a80b74aa` | Passed in 176 s: the host left, and rebooted by itself. |
| `shut_down_with_a_mount` | `a80b74aa` | Passed in 220 s: it was unmounted, and the host left and rebooted after 106 s. |
| `suspend` | `a80b74aa` | Passed in 139 s: reset 0.5 s after QEMU began to wake it. |
| `stop_on_reboot` | `a80b74aa` | Passed in 225 s: no join without it, and a resume only warned. |
| `page_out` | `a80b74aa` | Passed in 116 s: nothing of the daemon was swapped. |
| `test_fire` | `a80b74aa` | Passed in 183 s: set to 5 s, i6300esb still ran after 5.0 s and iTCO after 9.5 s. |

These 23 of its 48 stories are not among those runs: `kill_frozen_feeder`, `freeze_daemon_on_itco`, `kill_frozen_feeder_on_wdat`, `inert_chip`, `halt`, `panic`, `idle_size`, `pressure`, `stall_local_disk`, `ride_out_a_stall_on_itco`, `systemds_default_timeout`, `life_of_the_package`, `refused_removal_keeps_the_libvirt_package`, `crash_while_another_unit_stops`, `remove_while_the_daemon_is_down`, `outsiders_at_the_device`, `install_under_systemds_watchdog`, `remove_with_nowayout`, `upgrade_a_parked_host_that_needs_a_reboot`, `upgrade_a_parked_host_with_bad_settings`, `upgrade_from_the_first_release`, `upgrade_of_libvirt`, `lvm_beside_sanlock`.

## `tests/alone`

These ran on the machine itself, beside that load, at `a83c93e7` with D33's fix unless stated. None of them stalls a device. The folder's other 11 files were not among these runs.

| Files | Result |
| --- | --- |
| `test_page_cache.py`, `test_mounted_pools.py`, `test_shared_mounts.py`, `test_mount_evidence.py` | 55 passed, and 4 failed as expected. A time limit on the command then ended it, before `test_full_upgrade.py` had finished. |
| `test_other_networks.py`, `test_unsent_bytes.py` | 7 passed. |
| `test_busy_stranger.py`, but for its first test, at `66bfd809` with that fix | 8 passed, and 1 failed as expected. At `a83c93e7`, its four new cases passed 83 of 83 runs. Without the fix, both cases of `test_nor_does_one_that_had_no_room_for_its_date` fail. |
