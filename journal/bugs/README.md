# The ledger of bugs

Every bug that is known in release 0.2.0 or since, worst first. Ranks 1 and 2 are two writers or lost data, and rank 3 is wrong answers, security,
crashes and hangs. Rank 4 is needless resets and late failovers, and rank 5 is faults in the tests. G6 is the limits that the manual admitted, one for
each letter. Those from T1 on were found by testing as a user. Each bug that is not fixed has a test that is expected to fail.

To change a row, edit the head of the bug's file and run `scripts/ledger`.

[Leads](../leads) have no failing test, and so no row.

<!-- scripts/ledger writes this. -->

1148 fixed, 108 open, 33 no fix possible.

| Bug | Rank | Status | What went wrong | Test |
| --- | --- | --- | --- | --- |
| [A103](A103.md) | 1 | fixed | A protected device that is added again under its lease is freed under its writer | `test_a_partition_that_is_added_again_is_still_its_holders` in `tests/test_flag_owner.py` |
| [A105](A105.md) | 1 | fixed | A file in a named folder gets a second writer by a bind mount at its own path, or a hard link outside | `test_also_if_that_is_at_the_hosts_own_path_and_the_file_was_renamed`, `test_a_hard_link_outside_a_named_folder_is_refused` in `tests/test_claimed_images.py` |
| [A603](A603.md) | 1 | fixed | A `Guard` ends another user's share | `GuardedShares.OutlastAGuardWhoseOwnWasReleased`, `GuardedShares.OutlastAGuardWhoseOwnWasReleasedByAnotherThread`, `GuardedShares.OutlastAGuardWhoseOwnWasOffered`, `GuardedShares.OutlastAnOlderGuardWhoseOwnWasReleased`, `GuardedShares.EndThoughAnotherCameAndWentInTheirScope` in `src/client/holdings_test.cc`; `test_a_block_whose_share_went_by_name_ends_no_other` in `tests/test_python_shares.py` |
| [A607](A607.md) | 1 | fixed | `lvmlockctl --drop` frees the lock of a volume that is being activated | `test_and_that_of_a_volume_which_it_has_yet_to_activate` in `tests/test_lvm_changes.py` |
| [A608](A608.md) | 1 | fixed | A second `lvmlockctl --drop` turns a mounted volume's exclusive lock into a share | `test_a_drop_turns_no_exclusive_activation_into_a_share` in `tests/test_lvm_changes.py` |
| [D1](D1.md) | 1 | fixed | A command that has dropped root keeps root's connection | `test_a_child_cannot_use_the_socket_that_it_inherits`, `test_a_process_that_drops_root_has_its_new_users_rights`, `test_a_program_that_is_set_user_id_root_keeps_its_rights` in `tests/test_dropped_root.py` |
| [D2](D2.md) | 1 | fixed | An orphan that starts right after the grant is in no cgroup | `test_an_orphan_that_is_started_right_after_the_grant_keeps_the_lease` in `tests/test_escapes.py` |
| [D3](D3.md) | 1 | fixed | `tenure run` releases under processes that the daemon would wait for | `test_a_descendant_in_a_containers_pid_namespace_keeps_the_lease`, `test_a_service_that_was_handed_the_socket_keeps_the_lease` in `tests/test_run_endings.py` |
| [D4](D4.md) | 1 | fixed | A plain `release` or `offer` leaves dirty pages behind | `test_a_block_that_ends_normally_leaves_no_write_behind` in `tests/alone/test_page_cache.py`; `test_a_plain_release_keeps_its_lease_until_its_write_has_ended` in `tests/alone/test_released_writes.py` |
| [D5](D5.md) | 1 | fixed | A lease that returns to a host reads that host's stale cache | `test_a_lease_that_returns_to_a_writer_shows_it_what_was_written_meanwhile`, `test_a_lease_that_returns_to_a_reader_shows_it_what_was_written_meanwhile` in `tests/alone/test_page_cache.py`; `test_a_command_reads_the_device_that_it_names_afresh` in `tests/test_stale_cache.py` |
| [D6](D6.md) | 1 | fixed | A file system stays mounted after its lease has moved | `test_a_file_system_that_a_command_left_mounted_keeps_the_lease`, `test_a_file_system_that_a_program_left_mounted_keeps_the_lease`, `test_the_mount_keeps_the_lease_when_the_keeper_is_killed`, `test_the_mount_is_remembered_when_its_holders_unit_has_gone` in `tests/alone/test_left_mounts.py` |
| [D26](D26.md) | 1 | fixed | `tenure run` keeps its lease for ever at the limit on connections | `test_a_run_ends_though_its_user_is_at_the_limit_on_connections`, `test_a_run_releases_though_the_sockets_file_is_gone` in `tests/test_run_endings.py` |
| [D36](D36.md) | 1 | fixed | A destination of release 0.2.0 takes an offer that nobody has drained | `test_every_program_says_what_to_run_and_writes_nothing` in `tests/test_upgrade.py` |
| [E1](E1.md) | 1 | fixed | A drain check that gives way counts the ends of an array's stalls as work | `DrainCheck.ThatRestsCountsNoStallThatBeganInItsPause` in `src/protocol/io/drain_check_test.cc` |
| [F905](F905.md) | 1 | fixed | With the cache, a short rollback hides a running host's grant | `LostFlags.HideNoGrantThatWasMadeUnderLeave` in `tools/sim/stories/lost_flags_test.cc` |
| [G1](G1.md) | 1 | fixed | The drain check passes under a backlog that stock iSCSI allows | `Drains.ACheckOutlastsAHostsBacklogOnAnArrayThatServesHostsByTurns` in `tools/sim/stories/backlogs_test.cc`; `DrainCheck.OutlastsTwoSessionsOfWritesInAQueueThatServesHostsByTurns`, `DrainCheck.CountsOnlyTheTimeInWhichAnArrayThatKeepsStallingWorks` in `src/protocol/io/drain_check_test.cc` |
| [G4](G4.md) | 1 | fixed | Two tests failed CI now and then | `test_a_successor_stays_armed_even_if_the_deputies_were_killed` in `tests/alone/test_stuck_requests.py` |
| [H1](H1.md) | 1 | fixed | An audit passes although it could not read a record | `Audit.IsNotCompletedByASectorThatCouldNotBeRead`, `Audit.IsNotCompletedByABadSector` in `tools/sim/stories/audits_test.cc` |
| [H2](H2.md) | 1 | fixed | A read from the settled disks waits for ever for one hung disk | `SettledReads.ADeadHostsLeaseMovesWhileOneDiskHangs`, `SettledReads.AHostGetsItsIdBackWhileOneDiskHangs` in `tools/sim/stories/settled_reads_test.cc` |
| [H3](H3.md) | 1 | fixed | A disk counts as caught up while a running host's area is on one disk only | `StaleDisk.ARunningHostWhoseAreaIsLostEverywhereKeepsItsLeases` in `tools/sim/stories/audits_test.cc` |
| [H6](H6.md) | 1 | fixed | Blind trust skips a drain unless another host posts in time | `BlindTrust.WaitsUntilAHostThatReachesEveryDiskHasAudited`, `MuteWitness.CostsNoDrain`, `PartlyBlindFleet.PassesItsBlindnessOnWithItsVouchers` in `tools/sim/stories/blind_witnesses_test.cc` |
| [H33](H33.md) | 1 | fixed | Judges leave a verdict to each other, and a dead host's leases never move | `SlowSecondDisk.KeepsNoDeadHostsLease`, `LoneWitnessesOfAFleet.TakeADeadHostsLease`, `LoneWitnessesOfAFleet.GiveNoVerdictWhileAPeerHearsMore` in `tools/sim/stories/lone_witnesses_test.cc` |
| [J2](J2.md) | 1 | fixed | After a take-back or a second share, a scope forgets its processes | `test_so_does_one_from_before_a_take_back`, `test_so_does_one_from_before_a_second_share` in `tests/test_scopes.py` |
| [J3](J3.md) | 1 | fixed | A scope does not wait for a child that a helper thread started | `test_so_does_one_that_a_helper_thread_started`, `test_so_does_an_orphan_that_the_main_thread_has_adopted` in `tests/test_scopes.py` |
| [K1](K1.md) | 1 | fixed | A child that outlives Python's `with` block writes beside the next holder | `test_a_process_that_outlives_its_block_keeps_the_lease`, `test_so_does_one_whose_lease_is_released_while_an_exception_unwinds`, `test_so_does_one_whose_thread_has_ended`, `test_a_restarted_daemon_goes_on_waiting`, `test_a_worker_that_is_older_than_the_connection_keeps_a_dead_holders_lease`, `test_a_scope_in_cpp_ends_likewise` in `tests/test_scopes.py` |
| [K2](K2.md) | 1 | fixed | A command is granted a running guest's LUN | `test_a_running_guest_keeps_a_command_out`, `test_a_command_keeps_a_guest_out_until_it_ends`, `test_a_file_on_a_server_has_one_lease_too`, `test_an_offer_keeps_the_image_for_its_taker` in `tests/test_images.py` |
| [K3](K3.md) | 1 | fixed | A revert deletes an overlay that another host is using | `test_every_call_that_harms_a_file_asks_first`, `test_the_snapshots_of_a_guest_that_runs_elsewhere_stay` in `tests/test_libvirt_writes.py`; `test_a_revert_deletes_no_overlay_that_another_host_uses` in `tests/libvirt/write_stories.py` |
| [K4](K4.md) | 1 | fixed | An undefine or a refused create deletes a running guest's TPM state | `test_a_tpms_state_goes_only_with_its_guests_lease`, `test_so_does_any_shared_file_that_a_guests_job_removes` in `tests/test_libvirt_writes.py`; `test_so_does_its_tpms_state` in `tests/libvirt/write_stories.py` |
| [K111](K111.md) | 1 | no fix possible | A plain release waits for no child | `test_a_child_keeps_the_lease_after_a_plain_release` in `tests/test_uncovered_writers.py`; `test_so_does_one_from_a_pooled_thread_that_now_has_a_scope_of_its_own` in `tests/test_scopes.py` |
| [K201](K201.md) | 1 | fixed | A call that has one name twice frees another holder's lease | `test_a_call_may_not_know_two_leases_by_one_name` in `tests/test_bundles.py`; `test_no_sequence_of_requests_harms_roots_leases_or_leaks_one` in `tests/test_request_sequences.py` |
| [K202](K202.md) | 1 | fixed | `tenure run --shared F --shared-image F` ends another reader's share | `test_a_call_may_not_know_two_leases_by_one_name` in `tests/test_bundles.py` |
| [K203](K203.md) | 1 | fixed | Two hosts share one ID after two fences of that ID | `EarlyVerdicts.LetNoOldClaimantReopenADoor`, `EarlyVerdicts.DoNotFollowASlowClaimUnderShortTimers` in `tools/sim/stories/order_outcomes_test.cc` |
| [K205](K205.md) | 1 | fixed | Two spellings of one network disk are both granted | `test_a_network_disk_has_one_writer_however_it_is_spelt`, `test_an_address_that_may_be_only_a_server_is_refused` in `tests/test_image_spellings.py`; `NetworkDisks.EachSpellingHasTheIdentityThatAGuestTakes` in `src/images/network_disks_test.cc` |
| [K206](K206.md) | 1 | fixed | A hard link or a rename gives a file a second writer | `test_a_link_or_a_rename_gives_a_file_no_second_writer`, `test_nor_a_guests_file` in `tests/test_image_spellings.py`; `test_a_file_is_refused_if_only_its_alias_is_known` in `tests/test_aliases.py` |
| [K207](K207.md) | 1 | fixed | A `forkserver` child writes on after its thread's `with` block has freed the lease | `test_a_process_from_another_threads_fork_server_keeps_the_lease` in `tests/test_scopes.py` |
| [K208](K208.md) | 1 | fixed | A LUN that `vgextend` added is granted whole to another host, under an active volume | `test_a_volumes_lock_comes_to_guard_a_lun_that_is_added`, `test_no_volume_grows_while_another_host_writes_to_the_whole_new_lun` in `tests/test_lvm_changes.py` |
| [K215](K215.md) | 1 | fixed | After `--add-disks`, a restore of one disk lets in a host with the old list | `test_running_hosts_close_a_disk_from_before_others_were_added`, `test_a_host_that_was_refused_for_its_list_joins_no_restored_disk`, `test_no_host_joins_beside_one_that_runs_on_the_old_list` in `tests/test_restored_backups.py` |
| [K216](K216.md) | 1 | fixed | One offer is won twice, the second time after another host has rewritten the image | `test_an_offer_whose_image_has_moved_on_is_outdated` in `tests/test_bundles.py` |
| [K217](K217.md) | 1 | fixed | A presenter is granted another process's offered image | `test_a_presenter_takes_no_image_that_was_offered_apart` in `tests/test_bundles.py` |
| [K601](K601.md) | 1 | fixed | An image moves under a writer that `/proc/PID/fd` does not list | `test_so_does_one_whose_process_lists_no_descriptor`, `test_and_one_that_only_the_kernels_count_shows`, `test_and_a_loop_device_unless_it_is_read_only`, `test_or_hides_a_device` in `tests/test_image_writers.py` |
| [K701](K701.md) | 1 | fixed | Leave goes on while a host's claims miss a disk that it needs | `Leave.EndsWhileAHostsClaimsMissADiskThatItNeeds` in `tools/sim/stories/hidden_holders_test.cc` |
| [K702](K702.md) | 1 | fixed | One silent rollback hides a whole host from a joiner that had every disk | `JoinerRollbacks.HideNoHostFromAJoinerThatLosesADiskOnlyAfterwards`, `JoinerRollbacks.HideNoHostThatJoinedBesideAPeerWhichHasLeft`, `JoinerRollbacks.LeaveNoDiskUndrainedForSuchAHost` in `tools/sim/stories/cold_rollbacks_test.cc` |
| [K711](K711.md) | 1 | fixed | After `disk add`, running hosts leave a restored first disk open to a host with the old list | `AfterAChange.ARestoredFirstDiskLetsInNoHostWithTheOldList`, `AfterAChange.AFirstDiskThatWasRestoredWhileNoHostRanKeepsOutTheNewList` in `tools/sim/stories/after_changes_test.cc` |
| [K721](K721.md) | 1 | fixed | A share leaves its count to a grant that never makes it | `shares_of_a_lun_and_its_partition` in `tools/san/open_images.py` |
| [K722](K722.md) | 1 | fixed | A release flags only its own node of a protected LUN | `test_a_lease_ends_with_the_whole_family_read_only` in `tests/test_flag_owner.py` |
| [K723](K723.md) | 1 | fixed | The image of a client that sees no /sys waits for no opener | `test_the_device_of_a_client_that_sees_no_sysfs_is_opened_and_awaited`, `test_a_file_has_its_identity_through_a_bind_mount` in `tests/test_claimed_images.py` |
| [K724](K724.md) | 1 | fixed | A name with an image takes only the name, if the host does not know the image's folder | `test_a_file_has_its_identity_through_a_bind_mount`, `test_a_host_that_lacks_a_folders_line_is_refused_its_files`, `test_so_is_a_name_with_a_shared_file_that_no_host_has_used`, `test_and_a_name_that_is_its_path` in `tests/test_claimed_images.py`; `test_a_name_is_refused_if_its_image_is_missing` in `tests/test_image_paths.py` |
| [L1](L1.md) | 1 | fixed | `tenure maintain` runs over a live host whose pulse it cannot read | `BlindMaintenance.OfOneDiskIsRefusedWhileAHostsPulseCannotBeRead`, `BlindMaintenance.OfThreeDisksIsRefusedWhileAHostsPulseCannotBeRead`, `BlindMaintenance.IsRefusedIfThePulseBecomesUnreadableDuringItsWatch`, `BlindMaintenance.MendsAnUnreadablePulseOnTheOnlyDisk` in `tools/sim/stories/blind_maintenance_test.cc` |
| [L2](L2.md) | 1 | fixed | `tenure maintain` lets a generation fall | `BlindMaintenance.ExceedsAGenerationThatOnlyABadRecordAndItsPulseHad`, `BlindMaintenance.ExceedsAGenerationThatOnlyADiskThatIsLeftOutHas` in `tools/sim/stories/blind_maintenance_test.cc` |
| [L5](L5.md) | 1 | fixed | The daemon aborts if its host expires between two looks at the clock | `ExpiryBetweenLooks.DoesNotCrashTheDaemon` in `tools/sim/stories/expiry_between_looks_test.cc` |
| [L6](L6.md) | 1 | fixed | `tenure disk gone` succeeds while other hosts still use the array | `GoneGuard.IsRefusedWhileOtherHostsReachAnArrayThatMaintenanceLeftOut`, `GoneGuard.IsRefusedWhileAHostRenewsOnThatArrayInASpareSlot`, `GoneGuard.IsRefusedWhileAPeerReachesABlankLunOnThatArray` in `tools/sim/stories/gone_guard_test.cc`; `Repair.IsRefusedWhileTheOnlyHostOnTheOldArrayRenewsThereInASpareSlot` in `tools/sim/stories/repairs_test.cc` |
| [L13](L13.md) | 1 | fixed | A drain check that gives way counts an array's stalls as work | `Drains.ACheckThatRestsBetweenItsRoundsCountsNoStall` in `tools/sim/stories/drains_test.cc` |
| [M2](M2.md) | 1 | fixed | With one array down, a host that reuses an ID is refused every name | `ReusedId.DoesNotTakeItsOwnClaimForAPredecessors`, `ReusedId.DoesNotTakeItsOwnClaimForAPredecessorsWhoseAreaIsLost` in `tools/sim/stories/reused_ids_test.cc` |
| [N1](N1.md) | 1 | fixed | A disk that is restored while another is very slow is trusted too soon | `LatePosts.LetNoBlindHostClaimAnEpochAgain`, `LatePosts.AreAwaitedFromAPeerThatNeverSeesTheRestoredDisk`, `LatePosts.AreAwaitedWhileTheirWritesFail`, `LatePosts.ComeFromADiskThatStaysVerySlow`, `LatePosts.AreNotNeededByAHostThatReachesTheSlowDisk` in `tools/sim/stories/late_posts_test.cc`; `BlindTrust.SkipsNoDrainWhenTheOnlyCopyIsOnAVerySlowDisk` in `tools/sim/stories/blind_witnesses_test.cc` |
| [N5](N5.md) | 1 | fixed | A guest's network disk has no identity, and a LUN's is not linked with its parts' | `test_a_network_disk_has_one_writer_whatever_its_key_and_server`, `test_a_network_disk_that_is_unplugged_is_free` in `tests/test_libvirt_guards.py`; `test_a_lun_has_one_writer_or_the_users_of_its_volumes` in `tests/libvirt/image_stories.py`; `test_a_network_disk_is_guarded_from_its_plug_to_its_unplug` in `tests/libvirt/plug_stories.py`; `StorageTest.APartOrAVolumeKnowsEachWholeThatItLiesIn` in `src/images/storage_test.cc` |
| [P1](P1.md) | 1 | fixed | A silent rollback gives a second grant, though the third disk would show the first | `EveryDisk.ABallotReadsTheDiskThatStillHasTheGrant`, `EveryDisk.AGrantWaitsForEachDiskThatAnswers`, `EveryDisk.ADiskThatFallsSilentCostsAHostOneWait` in `tools/sim/stories/every_disk_test.cc` |
| [P2](P2.md) | 1 | fixed | A host on fresh snapshots grants a lease that a peer holds | `EveryDisk.OneSharedDiskKeepsAHostOnYoungSnapshotsOut` in `tools/sim/stories/every_disk_test.cc` |
| [R100](R100.md) | 1 | no fix possible | A service that writes for a holder outlasts its lease | `test_a_service_that_writes_for_the_holder_keeps_the_lease` in `tests/test_uncovered_writers.py` |
| [R101](R101.md) | 1 | fixed | A descendant that sheds every link outlasts its lease | `test_a_descendant_with_no_socket_mark_or_cgroup_keeps_the_lease` in `tests/test_fork_record.py` |
| [R107](R107.md) | 1 | fixed | A lease with a name guards no image that is spelt as in `rbd:pool/vm` | `test_a_name_does_not_guard_an_image_in_qemus_old_spelling` in `tests/test_aliases.py` |
| [R123](R123.md) | 1 | fixed | A guest that is adopted without `CAP_SYS_RESOURCE` has no mark for its children | `test_an_adopted_guests_child_keeps_its_lease` in `tests/test_proxies.py` |
| [R140](R140.md) | 1 | fixed | With no record of forks, a descendant that sheds every link outlasts its lease | `test_a_holder_that_cannot_be_tagged_is_refused` in `tests/test_fork_record.py`; `test_one_that_resumes_so_after_a_crash_grants_nothing_and_frees_no_dead_holders_lease` in `tests/test_set_up.py` |
| [R143](R143.md) | 1 | fixed | Hosts with different `[image_names]` both hold one image | `test_a_host_with_another_name_for_a_held_image_is_refused`, `test_a_guest_is_refused_too_though_no_daemon_has_read_the_names` in `tests/test_differing_names.py`; `ImageNames.OfTwoHostsThatDifferAndBeginAtOnceAtMostOneGoesOn` in `tools/sim/stories/image_names_test.cc` |
| [R144](R144.md) | 1 | fixed | Hosts that give one image different names are not always caught | `test_a_host_that_has_swapped_two_names_is_refused`, `test_outside_a_lab_a_drive_with_no_identity_is_refused`, `test_a_drive_that_is_called_local_keeps_its_identity`, `test_the_reload_from_the_last_release_refuses_such_a_drive_first` in `tests/test_carried_names.py` |
| [R160](R160.md) | 1 | fixed | An older service does not keep an image whose opens are not recorded | `test_even_after_a_restart`, `test_and_after_a_program_that_ends_well` in `tests/test_image_writers.py` |
| [R501](R501.md) | 1 | no fix possible | A host that never saw disks being added can join a disk that is restored to before that | `test_a_host_that_saw_nothing_of_the_new_disks_gets_no_held_lease` in `tests/test_restored_backups.py` |
| [R821](R821.md) | 1 | fixed | The upgrade of a 0.4.0 daemon that ran without the packaged unit takes an edit of `[image_names]` | `Levels.AndThisReleaseFromJoiningOneThatRuns` in `tools/sim/stories/levels_test.cc` |
| [S102](S102.md) | 1 | fixed | A lease that is named for a device's path waits for no opener | `test_so_it_does_for_a_lease_that_is_named_for_a_devices_path` in `tests/test_image_writers.py` |
| [S103](S103.md) | 1 | fixed | A writer on one path of a multipath LUN does not keep its lease | `open_multipath_map` in `tools/san/open_images.py` |
| [S141](S141.md) | 1 | fixed | A run that starts or resumes a guest with another run's mark frees its own lease | `test_so_does_one_whose_guest_has_another_runs_mark` in `tests/test_started_guests.py` |
| [S142](S142.md) | 1 | fixed | A failed run whose lease is a transient guest's UUID frees it during the start | `test_and_one_whose_lease_is_the_uuid_of_a_transient_guest` in `tests/test_started_guests.py` |
| [S201](S201.md) | 1 | fixed | With the cache, a silent rollback hid a dead holder that the rival had seen | `UnseenRollback.OfAPageDoesNotHideADeadHolderThatTheRivalHasSeen` in `tools/sim/stories/disks_that_forget_test.cc` |
| [S301](S301.md) | 1 | fixed | A loop device on a renamed or linked file on FUSE does not keep its image | `test_a_loop_device_goes_by_its_files_inode_and_not_its_name`, `test_so_does_a_ring_once_its_server_has_answered` in `tests/test_image_writers.py` |
| [S307](S307.md) | 1 | fixed | A guest's image is granted elsewhere while another process on its host writes it | `test_a_files_lease_outlasts_it`, `test_so_does_that_of_a_device_with_no_count` in `tests/test_libvirt_other_writers.py` |
| [S310](S310.md) | 1 | fixed | Two hosts hold one file if one has named a mount of a folder inside the other's | `test_so_is_one_that_mounts_only_a_folder_inside` in `tests/test_carried_names.py` |
| [S311](S311.md) | 1 | fixed | A shared group's LUN is granted if this host has not found the partition that is in the group | `test_even_one_that_this_host_has_not_found` in `tests/test_lvm_labels.py` |
| [S600](S600.md) | 1 | fixed | A grant that is never used lets a stray writer into a protected device | `test_a_crash_as_the_flag_goes_frees_no_lease_under_a_stray`, `test_nor_does_a_grant_that_its_caller_has_given_up_on` in `tests/test_protected_devices.py` |
| [S900](S900.md) | 1 | fixed | With a disk voted out, a host that waits to join takes no notice of a restore | `Fork.IsNotHiddenFromAHostThatWaitsToJoin` in `tools/sim/stories/following_steps_test.cc`; `Fork.IsSuspectedByAHostThatHasJustJoined` in `tools/sim/stories/following_steps_test.cc` |
| [T1](T1.md) | 1 | fixed | A host that reads the current disk late joins the revision from before a maintenance | `LaterRevision.StopsAJoinThatReadsItLate`, `LaterRevision.StopsTheGrantsOfAHostThatHasJoinedEvenIfItThenFails` in `tools/sim/stories/revisions_test.cc` |
| [T2](T2.md) | 1 | fixed | `disk repair` needs no `--vacated` if the old LUN is foreign | `Repair.IsRefusedWhileHostsReachAnOldLunThatIsForeignToThem` in `tools/sim/stories/repairs_test.cc` |
| [T6](T6.md) | 1 | fixed | A block commit rewrites a base on the network while another guest runs on it | `test_a_commit_is_refused_while_another_guest_reads_a_base_on_the_network` in `tests/libvirt/snapshot_stories.py` |
| [T7](T7.md) | 1 | fixed | A guest that migrates paused lets go of its base image | `test_a_guest_that_migrates_paused_keeps_writers_off_its_base` in `tests/libvirt/switch_stories.py` |
| [T8](T8.md) | 1 | fixed | A failed write to a shareable disk lands after a migration | `test_a_failed_write_to_a_shareable_disk_does_not_land_after_the_migration` in `tests/libvirt/switch_stories.py` |
| [T11](T11.md) | 1 | fixed | A network disk that is unplugged and plugged in again at once has no lease | `test_a_network_disk_that_is_plugged_in_again_at_once_has_its_lease` in `tests/libvirt/plug_stories.py` |
| [T16](T16.md) | 1 | fixed | `tenure run` frees its lease under a mount that has left the table | `test_a_file_system_that_lives_on_out_of_sight_keeps_the_lease` in `tests/alone/test_left_mounts.py` |
| [T26](T26.md) | 1 | fixed | Two commits to one base let one rewrite it under the other guest | `test_no_writer_comes_between_a_guests_share_and_its_exclusive_lease` in `tests/test_libvirt_changes.py`; `test_two_commits_to_one_base_by_two_paths_are_both_refused` in `tests/libvirt/snapshot_stories.py` |
| [T27](T27.md) | 1 | fixed | A copy of an old save is taken for the next | `test_a_copy_of_an_older_save_is_not_taken_for_the_one_that_follows_it` in `tests/test_libvirt_images.py`; `test_a_copy_of_the_last_save_is_not_taken_for_the_next` in `tests/libvirt/save_stories.py` |
| [T29](T29.md) | 1 | fixed | A guest that runs on an open offer migrates with no drain at the source | `test_a_guest_that_runs_on_an_open_offer_drains_before_its_next` in `tests/test_libvirt_changes.py`; `test_a_guest_that_qemu_resumed_by_itself_drains_at_its_next_migration` in `tests/libvirt/late_write_stories.py` |
| [T30](T30.md) | 1 | fixed | A commit moves a guest's writes to an array that nothing drains | `test_a_commit_does_not_move_a_guests_writes_to_an_array_that_nothing_drains` in `tests/test_libvirt_changes.py`; `test_a_commit_is_refused_if_no_takeover_would_drain_its_base` in `tests/libvirt/snapshot_stories.py` |
| [T31](T31.md) | 1 | fixed | With 4,096-byte sectors, a repair overwrites a file system | `test_a_superblock_is_seen_wherever_it_lies_in_a_slot` in `tests/test_reused_luns.py` |
| [T35](T35.md) | 1 | fixed | A holder that waited behind another on its host loses its lease under its mount | `test_a_mount_keeps_the_lease_of_a_holder_that_asked_while_another_had_it_mounted` in `tests/alone/test_left_mounts.py` |
| [T36](T36.md) | 1 | fixed | A lease that is named for a disk reads stale pages of its partition | `test_a_lease_that_is_named_for_a_disk_shows_what_was_written_to_its_partition` in `tests/alone/test_page_cache.py` |
| [T38](T38.md) | 1 | fixed | A release frees a lease under its mount if the device was opened again under a newer lease | `test_a_mount_keeps_its_lease_though_its_device_is_opened_under_a_newer_one` in `tests/alone/test_left_mounts.py` |
| [T40](T40.md) | 1 | fixed | A holder from release 0.2.0 gets no ledger at the upgrade | `test_a_holder_from_a_daemon_that_kept_no_ledger_gets_one` in `tests/alone/test_left_mounts.py` |
| [T41](T41.md) | 1 | fixed | A plain `virsh blockcopy` overwrites another guest's image that it reaches by another path | `test_a_plain_block_copy_does_not_overwrite_an_image_in_use` in `tests/libvirt/overwrite_stories.py`; `test_an_image_that_a_guest_gains_is_known_by_any_path`, `test_one_that_libvirt_does_not_name_is_refused` in `tests/test_libvirt_overwrites.py` |
| [T42](T42.md) | 1 | fixed | A live snapshot formats a network disk in use, or moves writes to an array that nothing drains | `test_a_live_snapshot_does_not_format_a_network_disk_in_use`, `test_a_live_snapshot_does_not_move_writes_to_an_array_that_nothing_drains` in `tests/libvirt/overwrite_stories.py`; `test_an_overlay_or_a_copy_is_no_network_disk_that_is_in_use`, `test_so_is_one_on_an_array_that_nothing_drains` in `tests/test_libvirt_overwrites.py` |
| [T43](T43.md) | 1 | fixed | A backup overwrites another guest's image that it reaches by another path | `test_a_backup_does_not_overwrite_an_image_in_use` in `tests/libvirt/overwrite_stories.py`; `test_a_backup_holds_its_target_until_it_ends` in `tests/libvirt/overwrite_stories.py` |
| [T48](T48.md) | 1 | fixed | A second restore runs stale memory with no check | `test_a_restore_that_follows_hard_on_a_refused_one_is_checked_too`, `test_the_operators_word_lapses_at_a_boot` in `tests/libvirt/save_race_stories.py`; `test_a_restore_whose_file_was_not_found_is_stopped_before_it_runs` in `tests/test_libvirt_images.py` |
| [T49](T49.md) | 1 | fixed | A late or repeated hook notes a save on images that have changed | `test_a_libvirtd_that_died_in_a_save_does_not_note_it_again`, `test_a_late_hook_changes_nothing_for_a_save` in `tests/libvirt/save_race_stories.py`; `test_a_save_is_not_noted_once_another_host_has_had_the_lease`, `test_a_guest_that_lacks_a_lease_is_not_saved` in `tests/test_libvirt_images.py` |
| [T64](T64.md) | 1 | fixed | A host that boots on snapshots compares too few pulses to notice | `SparseIds.SnapshotsAreNoticedThoughTheLowestLackTheThirdDisk` in `tools/sim/stories/sparse_ids_test.cc` |
| [T65](T65.md) | 1 | fixed | A stale save is restored between an upgrade and the restart of libvirtd | `test_a_restore_that_the_library_has_not_checked_is_stopped` in `tests/test_libvirt_images.py` |
| [T69](T69.md) | 1 | fixed | A restart during a split makes the host with the real disks disown them | `EvenSplit.ARestartOfThePeerDoesNotClearTheStray`, `EvenSplit.ARestartedPeerGoesOnOnceTheStrayIsSwitchedOff` in `tools/sim/stories/deserted_disks_test.cc` |
| [T72](T72.md) | 1 | fixed | One disk's pivot releases the base of another disk's copy | `test_a_copys_base_stays_leased_though_qemu_has_yet_to_open_it` in `tests/test_libvirt_overwrites.py` |
| [T75](T75.md) | 1 | fixed | A copy with no `--format` puts a guest on a base that another guest writes | `test_a_reused_target_of_no_stated_format_has_its_base_checked` in `tests/test_libvirt_overwrites.py` |
| [T79](T79.md) | 1 | fixed | A restored array goes unnoticed if its NBD server fails the old connections and keeps them open | `NbdDiskTest.AsksAgainAfterProbesFail` in `src/platform/disks/nbd_disk_test.cc` |
| [T200](T200.md) | 1 | fixed | A scope that another thread ends does not wait for what its own thread started | `test_so_does_one_whose_scope_is_left_by_another_thread` in `tests/test_scopes.py` |
| [T201](T201.md) | 1 | fixed | A subreaper's scope does not wait for an orphan that begins after its end | `test_so_does_an_adopted_orphan_that_began_after_the_block` in `tests/test_scopes.py` |
| [T260](T260.md) | 1 | fixed | A guest's definition goes stale under a libvirtd that marks no changes | `test_a_change_is_marked_though_the_lock_manager_has_been_turned_off`, `test_it_is_changing_for_as_long_as_libvirtd_lacks_the_preloaded_library` in `tests/test_libvirt_definitions.py` |
| [T330](T330.md) | 1 | fixed | The audit of pages skips an unpaged host's, and the cache later hides that holder | `PageAudit.FindsTheLostPageOfAHostThatIsUnpagedForNow` in `tools/sim/stories/page_audits_test.cc` |
| [T333](T333.md) | 1 | fixed | An heir that joins in a crowd drops the drain for a record that every disk has lost | `BootingCrowd.InheritsTheDrainOfARecordThatOnlyTheBoardTellsOf` in `tools/sim/stories/boots_test.cc` |
| [T620](T620.md) | 1 | fixed | `Proxy` frees a lease while its process's child writes on | `test_a_proxied_guests_lease_lasts_as_long_as_its_own_descendants`, `test_so_is_one_that_cannot_be_marked` in `tests/test_proxies.py` |
| [T626](T626.md) | 1 | fixed | Two hosts hold an image by the same path, and both write | `test_a_waiter_gets_the_image_that_its_path_leads_to_by_then` in `tests/test_image_paths.py` |
| [T632](T632.md) | 1 | fixed | A whole LUN is granted under a volume if its metadata is ignored, or its group has a long name | `test_luns_are_found_though_lvmlockd_has_cut_the_groups_name`, `test_no_volume_is_locked_until_some_lun_shows_the_groups_metadata` in `tests/test_lvm_changes.py` |
| [T640](T640.md) | 1 | fixed | Unreleased fixes changed format 3 without changing its number | `test_no_guest_and_no_generation_is_lost` in `tests/test_released_disks.py` |
| [T662](T662.md) | 1 | fixed | A file that moves to another named folder gets a second lease | `StorageTest.AFileKeepsItsIdentityInAnotherNamedFolder` in `src/images/storage_test.cc` |
| [T663](T663.md) | 1 | fixed | Some URLs get a lease of their own | `NetworkDisks.EachSpellingHasTheIdentityThatAGuestTakes`, `NetworkDisks.WhatShowsNoDiskHasNoIdentity` in `src/images/network_disks_test.cc` |
| [T720](T720.md) | 1 | fixed | A waiter writes another host's drive, if that has got the number of the one that it asked for | `test_a_waiter_gets_the_volume_that_has_its_devices_number_by_then` in `tests/test_bundles.py` |
| [T760](T760.md) | 1 | fixed | `Proxy` frees a lease while a child that already had a mark writes on | `test_so_it_does_for_one_that_was_marked_before_it`, `test_a_guest_with_too_many_of_those_is_refused` in `tests/test_proxies.py` |
| [T761](T761.md) | 1 | fixed | LVM's locks guard an array's snapshot of a LUN, and not the LUN | `test_a_snapshot_does_not_pass_for_the_first_lun`, `test_nor_hide_another_that_lvm_uses` in `tests/test_lvm_luns.py` |
| [T764](T764.md) | 1 | fixed | A guest gets a group's whole LUN as `<shareable/>` over another host's volume | `test_a_volume_and_a_sharer_of_its_whole_lun_keep_each_other_out` in `tests/test_lvm_luns.py` |
| [T766](T766.md) | 1 | fixed | `Proxy::list` shows a lease that an open hold later gives back | `test_a_hold_gives_nothing_until_it_has_succeeded` in `tests/test_proxies.py` |
| [T768](T768.md) | 1 | fixed | After a crash at the end of `lvchange -asy`, a volume is exclusive on one host and active on another | `test_a_volume_is_shared_once_its_gate_may_be_open` in `tests/test_lvm_conversions.py` |
| [T771](T771.md) | 1 | fixed | A scope ends under a worker of a fork server that is in the background | `test_so_does_one_from_a_fork_server_in_the_background` in `tests/test_scopes.py` |
| [T780](T780.md) | 1 | fixed | A reload that edits `[image_names]` frees an image that is held | `test_a_folder_keeps_its_name_until_its_host_leaves`, `test_and_so_does_a_partition` in `tests/test_renamed_images.py` |
| [T785](T785.md) | 1 | fixed | A daemon that resumes drops all of `[image_names]` for one refused line | `Config.ASuccessorKeepsEveryImagesName` in `src/config/config_test.cc` |
| [T820](T820.md) | 1 | fixed | `tenure run --offer` hands an image over under a service's worker | `test_so_it_does_after_a_command_that_succeeded` in `tests/test_image_writers.py` |
| [T821](T821.md) | 1 | fixed | The search for an image's writers misses a renamed file, and a process whose first thread has ended | `test_so_it_does_after_a_command_that_succeeded` in `tests/test_image_writers.py` |
| [T840](T840.md) | 1 | fixed | The reload that upgrades from 0.4.0 takes an edit of `[image_names]` | `Levels.AndThisReleaseFromJoiningOneThatRuns` in `tools/sim/stories/levels_test.cc` |
| [T889](T889.md) | 1 | fixed | A worker that has only a mapping of an image does not keep it | `test_so_does_one_that_has_only_a_mapping` in `tests/test_image_writers.py` |
| [T895](T895.md) | 1 | fixed | A reload just after a command frees its image under a worker | `test_a_restart_forgets_no_command` in `tests/test_image_writers.py` |
| [T896](T896.md) | 1 | fixed | A container that has an image under another name does not keep it | `test_so_does_a_container_that_has_it_under_another_name` in `tests/test_image_writers.py` |
| [T897](T897.md) | 1 | fixed | A worker that has opened a device and dropped root does not keep it | `test_so_does_one_that_has_opened_a_device_and_dropped_root` in `tests/test_image_writers.py` |
| [T921](T921.md) | 1 | fixed | After a take-back, an older service does not keep the image | `test_a_take_back_forgets_no_service` in `tests/test_image_writers.py` |
| [T923](T923.md) | 1 | fixed | A path that may not be followed still passes for a plain name | `test_a_user_learns_nothing_of_a_path_that_it_may_not_follow` in `tests/test_images.py` |
| [T1063](T1063.md) | 1 | fixed | The taker of a rescue erases a definition that was confirmed just before it came | `ConfirmedGrants.KeepTheDefinitionThatSettledTheirRescue`, `ConfirmedGrants.KeepTheDefinitionThatTheirRescueCopied` in `tools/sim/stories/confirmed_grants_test.cc` |
| [T1080](T1080.md) | 1 | fixed | A guest of `tenure run` that runs as another user loses its lease when the run ends | `test_the_daemon_follows_a_qemu_of_another_user` in `tests/test_started_guests.py` |
| [T1082](T1082.md) | 1 | fixed | A `tenure run` that is interrupted as it starts a guest frees the lease | `test_the_guest_keeps_the_lease_of_a_run_that_was_killed_before_its_command_ended`, `test_so_does_one_that_a_background_process_starts_after_its_run_has_gone`, `test_and_one_that_libvirtd_was_starting_when_the_command_was_stopped` in `tests/test_started_guests.py` |
| [T1083](T1083.md) | 1 | fixed | A release frees an image that a child under `su` still writes | `test_even_one_that_has_lost_its_mark_as_under_su` in `tests/test_image_writers.py` |
| [T1087](T1087.md) | 1 | fixed | A revert ends the lease of a guest that runs under `tenure run` | `test_and_its_next_qemu_after_a_revert` in `tests/test_started_guests.py` |
| [T1142](T1142.md) | 1 | fixed | A run that restarts another run's guest frees its own lease | `test_a_run_that_gives_another_runs_guest_its_next_qemu_keeps_its_own_lease` in `tests/test_started_guests.py` |
| [U1](U1.md) | 1 | fixed | `disk repair` and `maintain` overwrite a file system on a LUN that was once ours | `test_an_array_that_was_declared_gone_comes_back_reused`, `test_the_repair_is_run_on_a_host_that_still_has_the_old_address`, `test_maintenance_leaves_it_alone` in `tests/test_reused_luns.py` |
| [U2](U2.md) | 1 | fixed | Status from the disks trusts outdated disks, and advises blanking the only current one | `test_no_lease_is_shown_as_free_and_no_disk_is_to_be_blanked` in `tests/test_restored_majority.py` |
| [U3](U3.md) | 1 | fixed | An array's drain is waived while hosts reach it | `GoneGuard.TheWaiverOfAHostThatIsCutOffHoldsForNoOther` in `tools/sim/stories/gone_guard_test.cc`; `test_an_array_whose_disk_missed_it_is_not_declared_gone_while_it_answers` in `tests/test_upgrade.py` |
| [U4](U4.md) | 1 | fixed | Ctrl-C does not stop `disk gone` or `disk repair` | `test_the_array_is_not_declared_gone`, `test_the_disk_is_not_adopted` in `tests/test_interrupted_commands.py`; `Interrupted.NoArrayIsDeclaredGone`, `Interrupted.ARepairStopsInItsDrainCheck`, `Interrupted.ARepairStopsAsItFillsTheDisk` in `tools/sim/stories/interrupted_commands_test.cc` |
| [U6](U6.md) | 1 | fixed | Patterns in `[image_disks]` are silently misread | `Config.MatchesTheMapsPatternsByCharacter`, `Config.RefusesPatternsThatWouldSilentlyMatchNothing` in `src/config/config_test.cc` |
| [U9](U9.md) | 1 | fixed | Words on the command line are silently taken for something else | `test_it_is_bad_usage`, `test_a_lease_can_be_called_plus_plus` in `tests/test_misread_words.py` |
| [V1](V1.md) | 1 | fixed | Snapshot commands rewrite an image that is running elsewhere | `test_qemu_img_rewrites_an_image_only_under_its_leases` in `tests/test_libvirt_writes.py`; `test_doctor_objects_to_a_libvirtd_without_the_preload` in `tests/test_libvirt_guards.py`; `test_a_snapshot_command_leaves_alone_an_image_that_runs_elsewhere` in `tests/libvirt/offline_stories.py` |
| [V2](V2.md) | 1 | fixed | A write that failed at the source lands after the migration | `test_an_offer_opens_only_once_the_source_has_drained`, `test_a_destination_drains_too_before_its_guest_runs`, `test_a_guest_resumes_with_no_drain_but_a_waiting_destination_never_runs` in `tests/test_libvirt_handovers.py`; `test_a_write_that_failed_at_the_source_does_not_land_after_the_migration` in `tests/libvirt/late_write_stories.py` |
| [V3](V3.md) | 1 | fixed | The default cache mode loses writes | `test_a_cache_mode_that_loses_writes_is_refused` in `tests/test_libvirt_guards.py`; `test_a_guest_whose_writes_would_stay_in_the_cache_does_not_start`, `test_nor_does_one_that_would_read_pages_which_cannot_be_dropped` in `tests/libvirt/late_write_stories.py`; `test_a_guest_that_returns_reads_what_another_host_wrote` in `tests/libvirt/image_stories.py` |
| [V4](V4.md) | 1 | fixed | A backing file can be written under a running guest | `test_the_old_image_stays_guarded_after_a_snapshot_and_a_migration`, `test_a_commit_does_not_rewrite_the_base_of_another_running_guest` in `tests/libvirt/snapshot_stories.py`; `test_readers_share_an_image_and_keep_a_writer_out` in `tests/test_libvirt_images.py` |
| [V5](V5.md) | 1 | fixed | A saved guest is restored on an image that has changed | `test_a_managed_save_is_not_restored_if_its_image_could_not_be_compared`, `test_a_managed_save_is_checked_once_the_lease_is_held`, `test_an_edit_of_a_managed_save_does_not_renew_its_note`, `test_a_managed_save_sees_a_change_at_the_end_of_a_lun`, `test_a_saved_file_is_not_restored_once_the_guest_has_run` in `tests/libvirt/save_stories.py` |
| [V6](V6.md) | 1 | fixed | A running guest's lease can be taken from it | `test_a_running_guest_keeps_its_last_lease` in `tests/test_libvirt_guards.py`; `test_a_running_guest_keeps_its_only_lease`, `test_an_unplug_that_outlasts_the_librarys_wait_does_not_fail` in `tests/libvirt/plug_stories.py` |
| [V7](V7.md) | 1 | fixed | Two paths to one image get two leases | `test_two_paths_to_one_image_keep_each_other_out`, `test_two_paths_to_one_lun_keep_each_other_out` in `tests/libvirt/image_stories.py`; `test_two_paths_and_two_keys_lead_to_one_lease` in `tests/test_libvirt_images.py` |
| [V12](V12.md) | 1 | fixed | A dead host's write lands after the failover, on an array with none of Tenure's disks | `test_a_guests_leases_name_the_array_that_it_is_seen_on`, `test_a_lease_names_the_array_of_each_of_its_guests_disks`, `test_a_guest_does_not_start_where_nothing_shows_the_array` in `tests/test_libvirt_guards.py`; `test_a_guest_starts_only_on_an_array_that_a_takeover_would_drain`, `test_with_no_map_a_guest_fails_over_while_another_array_is_lost` in `tests/libvirt/array_stories.py` |
| [V40](V40.md) | 1 | fixed | An old save is restored in the place of a new one | `test_an_old_file_is_not_taken_for_a_new_one_that_is_open_too`, `test_a_save_that_fails_beside_another_does_not_renew_its_old_file` in `tests/libvirt/save_race_stories.py`; `test_a_save_that_wrote_nothing_does_not_renew_an_older_one` in `tests/test_libvirt_images.py` |
| [V44](V44.md) | 1 | fixed | A volume of a disk, iSCSI, SCSI or multipath pool has no identity lease | `test_so_is_a_volume_whose_path_is_never_told` in `tests/test_libvirt_devices.py` |
| [W1](W1.md) | 1 | fixed | A dead daemon's NFS writes stay in the kernel, and its successor disarms | `nfs_write_outlives_its_daemon`, `crash_while_nfs_has_a_write` in `tools/san/crashes.py`; `DirectDiskTest.ADaemonSendsAFileNoWriteWithoutItsToken` in `src/platform/disks/direct_disk_test.cc` |
| [W2](W2.md) | 1 | fixed | A LUN that is taken offline, restored and brought back is taken for the same connection | `restore_while_offline`, `outages_on_iscsi`, `outage_on_nfs` in `tools/san/hidden_outages.py`; `BlockDeviceTest.AnOutageThatMultipathHidesIsAReconnection` in `src/platform/disks/direct_disk_test.cc`; `PathWatchTest.ALunThatIsOfflineOnStandingConnectionsEndsIt` in `src/platform/disks/path_watch_test.cc` |
| [W3](W3.md) | 1 | fixed | systemd's `...WatchdogSec=default` is read as off | `Doctor.DoesNotTakeTheDevicesOwnTimeoutForOff` in `src/cli/doctor/doctor_test.cc`; `systemds_default_timeout` in `tools/qemu/devices.py` |
| [X10](X10.md) | 1 | fixed | A bid that searched the cache blind misses a holder that an audit reveals | `BlindSearch.IsFollowedByADrainForAHolderThatAnAuditReveals` in `tools/sim/stories/searches_test.cc` |
| [Y3](Y3.md) | 1 | fixed | Ballots pass over a far disk on the old word of a frozen host | `FarArray.IsReadOnceAPeerHasLostAnotherWhileFrozen` in `tools/sim/stories/laggards_test.cc` |
| [Z5](Z5.md) | 1 | fixed | A file on a server gets another lease through a bind mount | `test_so_it_has_through_a_bind_mount` in `tests/test_images.py` |
| [Z6](Z6.md) | 1 | fixed | A guest's `<lease>` does not wait for a file that it gained with no identity | `test_a_guest_that_gains_a_file_with_no_identity_waits_for_everything` in `tests/alone/test_named_images.py` |
| [Z7](Z7.md) | 1 | fixed | An image's lease moves while a loop device on another node of it is mounted | `test_so_does_a_loop_mount_of_a_node_that_the_daemon_cannot_see` in `tests/alone/test_named_images.py` |
| [A104](A104.md) | 2 | fixed | A protected LUN stays writable after its last share | `test_the_last_share_of_a_protected_device_waits_for_its_writers` in `tests/test_flag_owner.py` |
| [A107](A107.md) | 2 | open | A held file that is moved out of its named folder passes for a local one | `test_so_is_a_held_file_that_was_moved_out` in `tests/test_claimed_images.py` |
| [A203](A203.md) | 2 | fixed | A lease can name a disk whose addition is then taken back | `AfterAChange.HasEndedANewDiskTakesLeasesAndNotBefore` in `tools/sim/stories/after_changes_test.cc` |
| [A300](A300.md) | 2 | open | A host that has not seen a guest since its snapshot starts it on the base | `test_nor_does_a_host_that_has_not_seen_the_guest_since` in `tests/libvirt/old_definition_stories.py` |
| [A301](A301.md) | 2 | fixed | A boot script starts a lost guest on an image that it has left | `test_a_script_that_runs_at_boot_does_not_start_it_on_an_image_that_it_has_left` in `tests/libvirt/old_definition_stories.py`; `test_nor_on_any_other_image_until_it_is_forgotten` in `tests/test_libvirt_stale_starts.py` |
| [A302](A302.md) | 2 | fixed | A guest migrates while another process on its host writes its image | `test_the_guest_does_not_migrate_beside_it` in `tests/test_libvirt_other_writers.py`; `test_a_guest_does_not_migrate_while_another_process_may_write_its_image` in `tests/libvirt/migration_stories.py` |
| [A306](A306.md) | 2 | open | Nothing waits for a writer that opens a guest's image during its migration | `test_nor_beside_one_that_comes_during_the_migration` in `tests/test_libvirt_other_writers.py` |
| [A311](A311.md) | 2 | fixed | A drain that mends a broken migration leaves the guest defined at its source | `test_a_drain_leaves_none_behind_though_its_migration_breaks` in `tests/libvirt/old_definition_stories.py` |
| [A400](A400.md) | 2 | fixed | A judge forgets its only better witness while that one restarts | `LoneWitnessesOfAFleet.BelieveThatPeerThroughARestart` in `tools/sim/stories/lone_witnesses_test.cc` |
| [A401](A401.md) | 2 | fixed | A reader that joins its host's share skips the drain for a hidden holder | `HiddenHolders.AreDrainedForByAReaderThatJoinsItsHostsShare` in `tools/sim/stories/hidden_holders_test.cc` |
| [A402](A402.md) | 2 | fixed | An offer that a hidden host took can be taken again once its ID has an heir | `HiddenHolders.KeepAnOfferTakenThoughAHostWantsTheirId` in `tools/sim/stories/hidden_holders_test.cc` |
| [A404](A404.md) | 2 | fixed | The lease for a vote or a change of disks does not ripen | `Ripening.IsNotSparedTheLeaseForAVote` in `tools/sim/stories/ripening_test.cc` |
| [A407](A407.md) | 2 | open | With the cache, a short rollback can hide the grant of a host that can write no flag | `HiddenTakers.KeepAGrantThoughTheirFlagsAreHeldUp` in `tools/sim/open_bugs/hidden_takers_test.cc` |
| [A408](A408.md) | 2 | fixed | A short rollback opens an offer again, after another host has held the lease | `UnripeWrites.OpenNoOfferAgain` in `tools/sim/stories/unripe_writes_test.cc` |
| [A409](A409.md) | 2 | fixed | A short rollback takes an image disk off a dead reader's share | `UnripeWrites.TakeNoImageDiskOffADeadReadersShare`, `UnripeWrites.NorOffThatOfAReaderWhichPresentedAnother` in `tools/sim/stories/unripe_writes_test.cc` |
| [A410](A410.md) | 2 | fixed | A disk is replaced without `--vacated` though a hidden holder may have written to its array | `HiddenHolders.KeepTheirArrayFromBeingReplacedWithoutTheOperatorsWord` in `tools/sim/stories/hidden_vacancies_test.cc` |
| [A505](A505.md) | 2 | fixed | With the cache, a page that every disk has lost gives a second holder | `PagesLostEverywhere.HideNoLeaseFromASearchOrFromALaterNote` in `tools/sim/stories/pages_lost_everywhere_test.cc`; `Pages.OneThatEveryDiskHasLostHidesNoLease` in `tools/sim/stories/pages_test.cc` |
| [A507](A507.md) | 2 | fixed | A short rollback erases a definition or a receipt, and nobody notices | `RolledBackWill.GivesNoOldDefinitionOnceTheOtherDiskHasDied`, `RolledBackWill.ListsNoStoppedGuestOnceTheOtherDiskHasDied` in `tools/sim/stories/rolled_back_wills_test.cc` |
| [A508](A508.md) | 2 | fixed | A host that lacks a disk gives an old list while that disk refuses a member's writes | `FirstSweeps.ReachEveryMemberThoughThatWillsDiskRefusesWrites` in `tools/sim/stories/first_sweeps_test.cc` |
| [A510](A510.md) | 2 | open | A short rollback can erase a will's last change if its host dies within 6 s | `UnripeWills.GiveNoOldDefinition` in `tools/sim/open_bugs/unripe_wills_test.cc` |
| [A600](A600.md) | 2 | open | A guest that still names a removed disk is believed once a new disk has that number | `ReusedNumbers.LeaveAGuestThatNamesOneUnmapped` in `tools/sim/open_bugs/reused_numbers_test.cc` |
| [A602](A602.md) | 2 | open | A node that loses its state folder and its name in one crash passes for fenced | `test_a_renamed_node_with_no_state_folder_does_not_pass_for_fenced` in `tests/test_certain_fences.py` |
| [D7](D7.md) | 2 | fixed | A signal to `tenure run` frees a lease that only it keeps | `test_a_signal_to_run_frees_no_lease_of_a_descendant_that_has_shed_every_link`, `test_the_keeper_keeps_no_pipe_of_a_run_that_has_gone` in `tests/test_run_endings.py` |
| [D8](D8.md) | 2 | fixed | `tenure run` skips the wait for the kernel if SIGCHLD was ignored for a while | `test_a_commands_child_counts_though_sigchld_was_ignored_only_for_a_while` in `tests/alone/test_page_cache.py` |
| [D9](D9.md) | 2 | fixed | An aborted release of a share can skip the wait for the kernel | `test_an_aborted_share_waits_for_the_kernel_whatever_other_shares_there_are` in `tests/alone/test_page_cache.py` |
| [D10](D10.md) | 2 | fixed | A restart forgets that a write from the cache has failed | `test_a_restart_does_not_forget_that_a_write_from_the_cache_has_failed` in `tests/alone/test_late_writes.py` |
| [D30](D30.md) | 2 | fixed | A program releases with a write that has left no trace | `test_a_programs_write_through_a_node_of_its_own_lands_before_its_release`, `test_a_programs_child_counts_though_sigchld_was_ignored_only_for_a_while` in `tests/alone/test_page_cache.py` |
| [D32](D32.md) | 2 | fixed | A program's mount that nothing ties to its lease | `test_a_mount_keeps_its_lease_though_the_program_still_has_another`, `test_a_mount_keeps_its_lease_whether_or_not_it_is_writable`, `test_a_mount_from_another_cgroup_keeps_the_lease_that_names_its_device`, `test_a_device_that_was_mounted_at_the_grant_keeps_the_lease_once_it_is_mounted_afresh`, `test_a_kind_that_sysfs_does_not_list_keeps_the_lease_after_a_lazy_unmount` in `tests/alone/test_left_mounts.py` |
| [D34](D34.md) | 2 | fixed | A mount that nothing shows to be a holder's | `test_a_mount_from_another_cgroup_keeps_a_lease_that_names_no_device` in `tests/alone/test_left_mounts.py`; `test_a_services_mount_keeps_the_lease`, `test_so_does_a_remount`, `test_it_keeps_that_of_a_command_of_one_program`, `test_it_keeps_that_of_a_holder_that_died_while_no_daemon_ran`, `test_a_kind_that_nothing_lists_keeps_the_lease_from_a_container`, `test_it_keeps_the_lease_after_a_lazy_unmount_and_a_restart` in `tests/alone/test_others_mounts.py` |
| [D38](D38.md) | 2 | fixed | A file system with no serial number looks old once it is mounted afresh | `test_it_keeps_the_lease_once_its_holder_has_mounted_it_afresh`, `test_it_keeps_the_lease_once_a_service_has_mounted_it_afresh` in `tests/alone/test_others_mounts.py` |
| [D39](D39.md) | 2 | fixed | A holder that has left its cgroup loses its ledger | `test_it_keeps_that_of_a_holder_that_has_left_its_cgroup` in `tests/alone/test_others_mounts.py` |
| [D40](D40.md) | 2 | fixed | A service's second mount of FAT can pass for the first | `test_even_in_a_container`, `test_even_while_no_daemon_runs` in `tests/alone/test_others_mounts.py` |
| [D41](D41.md) | 2 | fixed | A remount that no table shows keeps no lease | `test_so_does_one_that_no_process_shows`, `test_nor_does_an_older_pool_of_which_the_table_names_one_device` in `tests/alone/test_mount_evidence.py` |
| [D42](D42.md) | 2 | fixed | A bystander's lease on a device takes over a service's mount | `test_nor_does_that_of_one_whose_lease_names_the_device` in `tests/alone/test_mount_evidence.py` |
| [D43](D43.md) | 2 | fixed | Before Linux 6.8, a service's second mount of FAT can pass for the first | `test_even_while_no_daemon_runs[old kernel]`, `test_a_second_mount_shows_whatever_becomes_of_bookmarks`, `test_bookmarks_do_not_pile_up` in `tests/alone/test_others_mounts.py` |
| [F200](F200.md) | 2 | fixed | One silent rollback hides a grant from a host that is joining | `RipeClaims.OutliveARollbackWhileTheRivalIsJoining` in `tools/sim/stories/ripening_test.cc` |
| [F202](F202.md) | 2 | fixed | One silent rollback hides a whole host from another that is starting | `JoinerRollbacks.HideNoHostThatHasJoinedMeanwhile`, `JoinerRollbacks.HideNoSuchHostOnceTheJoinerHasNewConnections` in `tools/sim/stories/cold_rollbacks_test.cc` |
| [F900](F900.md) | 2 | fixed | One silent rollback hides a grant from a host that starts just after it | `RipeClaims.OutliveARollbackJustBeforeTheRivalStarts` in `tools/sim/stories/ripening_test.cc` |
| [F901](F901.md) | 2 | fixed | A rollback of 20 ms hides a grant that was made under leave | `RipeClaims.OutlastOldLeaveWhileItsHolderIsSilent` in `tools/sim/stories/ripening_test.cc` |
| [G6a](G6a.md) | 2 | no fix possible | An array holds one write back past the drain check | `HeldWrites.ATakeoverWaitsForAWriteThatTheArrayHoldsBack` in `tools/sim/open_bugs/held_writes_test.cc`; `held_write` in `tools/san/accidents.py` |
| [G6b](G6b.md) | 2 | no fix possible | Two hosts share only a disk that loses writes, or one has nothing but snapshots | `LyingDisks.AHolderOutlivesASplitOfTheOnlySharedDisk`, `LyingDisks.AHostWithNothingButSnapshotsGrantsNothing` in `tools/sim/open_bugs/lying_disks_test.cc` |
| [G6c](G6c.md) | 2 | fixed | Nothing checks that the images have left an array that is replaced | `Repair.IsRefusedWhileAHolderMayWriteToTheOldArray`, `Repair.IsRefusedWhileAnImageIsOnAnOldArrayThatNoHostLists` in `tools/sim/stories/repairs_test.cc`; `ALinkThatNowLeadsToAnotherDeviceIsAReconnection` in `src/platform/disks/direct_disk_test.cc` |
| [G6d](G6d.md) | 2 | fixed | A suspended `tenure maintain` that wakes can damage a disk | `test_a_run_that_is_suspended_as_it_writes_dies_before_another_could_finish` in `tests/test_maintenance.py`; `PausedMaintenance.LeavesTheOnlyDiskWhole`, `PausedMaintenance.IsTakenOverOnTheOperatorsWord`, `PausedMaintenance.HostsMendItsLateAnnouncement` in `tools/sim/stories/paused_maintenance_test.cc` |
| [G6e](G6e.md) | 2 | fixed | Multipath resends an image's write, and the first copy lands after the lease has moved | `ResentWrites.AReleaseWaitsForADrainSinceThePathBroke`, `ResentWrites.SoDoesAHandover` in `tools/sim/stories/resent_writes_test.cc`; `BreakWatchTest.SeesEachKindOfConnectionBreak` in `src/platform/disks/break_watch_test.cc`; `release_after_a_break_on_iscsi`, `release_after_a_break_on_nvme` in `tools/san/resent_writes.py` |
| [H4](H4.md) | 2 | fixed | A new disk proves a death the moment that it is admitted | `Admission.StartsTheFenceTimeAfreshOnTheNewDisk` in `tools/sim/stories/late_admission_test.cc` |
| [H5](H5.md) | 2 | fixed | Blind trust believes the rings of a disk that has only just forgotten | `BlindTrust.GoesOnlyByRingsOnSettledDisks` in `tools/sim/stories/blind_witnesses_test.cc` |
| [H8](H8.md) | 2 | fixed | A restart of the daemon forgets that it disowned its snapshots | `Disowning.OutlastsARestartOfTheDaemon`, `Disowning.CostsARestartedDaemonNoResetAndEndsWithTheSnapshots` in `tools/sim/stories/disowned_restart_test.cc` |
| [H15](H15.md) | 2 | fixed | A disk that is restored while another is down lets an epoch be won twice | `RepeatedEpochs.BringBackNoRecordThatHidesALiveHostsLeases`, `RepeatedEpochs.BringBackNoVerdictThatFreesALiveHostsLeases`, `RepeatedEpochs.BringBackNoLaterEpochThatFreesThem`, `RepeatedEpochs.BringBackNoPulsesThatMakeALiveHostSeemSilent`, `RepeatedEpochs.LetNobodyTakeALiveHostsId` in `tools/sim/stories/repeated_epochs_test.cc` |
| [H19](H19.md) | 2 | open | Generations can fall if two disks fail and the wall clock is no guide | `SilentDisks.LetNoGenerationFallThoughAWallClockIsWrong`, `SilentDisks.LetNoBlindHostClaimAnEpochAgain` in `tools/sim/open_bugs/unseen_hosts_test.cc`; `HiddenLeaps.AreOutdoneByAMaintenanceHoweverFarAhead` in `tools/sim/open_bugs/hidden_leaps_test.cc`; `WallClocks.KeepGenerationsRisingThoughTwoDisksFail` in `tools/sim/stories/wall_clocks_test.cc` |
| [H20](H20.md) | 2 | fixed | A host with nothing but snapshots of LUNs grants leases that others hold | `NamedLuns.AHostWithNothingButSnapshotsGrantsNothing`, `NamedLuns.AHostThatBootsOnSnapshotsDoesNotJoin` in `tools/sim/stories/named_luns_test.cc`; `BlockPaths.OnlyALunWithAUniqueNameHasAWwid` in `src/platform/disks/block_paths_test.cc` |
| [H21](H21.md) | 2 | fixed | A verdict rests on one disk, though a peer hears the host on another | `LoneWitness.GivesNoVerdictWhileAPeerHearsMore` in `tools/sim/stories/lone_witnesses_test.cc` |
| [H32](H32.md) | 2 | fixed | A stray host's drains count for a blind claimant that already has its verdict | `JudgedClaimants.AreDrainedByTheirJudge`, `JudgedClaimants.AreDrainedByANewHost`, `JudgedClaimants.AreDrainedOnceTheirIdIsUsedAgain` in `tools/sim/stories/outranked_claimants_test.cc` |
| [H37](H37.md) | 2 | fixed | A witness stops naming a live host whose honest disk is slow | `TroubledWitness.KeepsLookingAtASlowDisk` in `tools/sim/stories/lone_witnesses_test.cc` |
| [H38](H38.md) | 2 | fixed | A restart of the witness's daemon lets a lone verdict through | `TroubledWitness.IsBelievedThroughARestart` in `tools/sim/stories/lone_witnesses_test.cc` |
| [H40](H40.md) | 2 | fixed | A witness that dies in a renewal, or keeps restarting, lets a lone verdict through | `TroubledWitness.IsBelievedAfterItDiedInARenewal`, `TroubledWitness.IsBelievedWhileItKeepsRestarting` in `tools/sim/stories/lone_witnesses_test.cc` |
| [H41](H41.md) | 2 | fixed | No witness counts for a host whose last pulse names no disks | `TroubledWitness.SpeaksForAHostWhosePulsesNameNoDisks`, `TroubledWitness.SpeaksForAHostThatHasJustRestarted` in `tools/sim/stories/lone_witnesses_test.cc` |
| [H42](H42.md) | 2 | fixed | A witness that runs 0.2.0 does not hold up a lone verdict | `test_it_can_be_killed_and_run_again_and_generations_still_rise`, `test_every_program_says_what_to_run_and_writes_nothing` in `tests/test_upgrade.py`; `SecondFormat.IsNotUpgradedWhileAHostRenewsInAnySlot` in `tools/sim/stories/upgrade_test.cc` |
| [H43](H43.md) | 2 | fixed | A better placed peer that does not watch a host does not protect it | `LoneWitnessesOfAFleet.HearFromAPeerThatWatchesOthers` in `tools/sim/stories/lone_witnesses_test.cc` |
| [H44](H44.md) | 2 | fixed | A daemon of 0.2.0 passes a stray's drains off as a blind claimant's | `test_every_program_says_what_to_run_and_writes_nothing` in `tests/test_upgrade.py` |
| [H50](H50.md) | 2 | fixed | In a large fleet, a lone judge does not find the only witness | `LoneWitnessesOfAFleet.FindTheOnlyPeerThatHearsMore`, `LoneWitnessesOfAFleet.AreToldOfAHostThatHasJustJoined`, `LoneWitnessesOfAFleet.GoByNoOldWordOfThatPeer` in `tools/sim/stories/lone_witnesses_test.cc` |
| [H51](H51.md) | 2 | fixed | While every disk is slow, a witness looks at the slowest too seldom | `TroubledWitness.KeepsLookingWhileEveryDiskIsSlow` in `tools/sim/stories/lone_witnesses_test.cc` |
| [H53](H53.md) | 2 | fixed | Beside 0.2.0, a stray's drains can still count for a blind claimant | `test_every_program_says_what_to_run_and_writes_nothing` in `tests/test_upgrade.py` |
| [H55](H55.md) | 2 | fixed | A peer that watches other hosts is too late if a host's watchers have only just lost a disk | `LoneWitnessesOfAFleet.HearFromAPeerThatWatchesOthersAtOnce`, `LoneWitnessesOfAFleet.HearFromThatPeerIfTheWatchersLoseTheDiskLater`, `LoneWitnessesOfAFleet.HearFromThatPeerIfTheOnlyGoodWatcherDies` in `tools/sim/stories/lone_witnesses_test.cc` |
| [H57](H57.md) | 2 | fixed | A stray's drains count for a blind claimant once its ID is used again | `ClaimantsOnFiveDisks.AreDrainedOnceAnAuditHasClearedTheirFlag`, `ClaimantsOnFiveDisks.AreDrainedIfTheStrayRanLonger` in `tools/sim/stories/succeeded_claimants_test.cc` |
| [H58](H58.md) | 2 | fixed | A lone judge passes over a peer that has seen the host renew | `TroubledWitness.IsBelievedThroughAShortLossOfTheDisk`, `TroubledWitness.IsBelievedThroughARestartOfTheDisk`, `TroubledWitness.IsBelievedIfItLacksTheLyingDisk` in `tools/sim/stories/lone_witnesses_test.cc` |
| [H59](H59.md) | 2 | fixed | A judge that hears two of a host's disks asks no witness | `OutvotedWitness.IsBelievedIfTheHolderLosesTwoDisksAtOnce`, `OutvotedWitness.IsBelievedIfTheHolderFindsADiskOnlyAfterItLostTheOthers` in `tools/sim/stories/lone_witnesses_test.cc` |
| [I1](I1.md) | 2 | fixed | A restore is undone, and brings back a verdict that every disk had lost | `UndoneRestores.BringBackNoVerdictOnAHostThatComparedEveryDisk`, `UndoneRestores.HideNoHostFromALaterDaemon`, `UndoneRestores.BringBackNoDrainCheck`, `WrongWallClocks.LetNoUndoneRestoreBringBackAVerdict` in `tools/sim/stories/undone_restores_test.cc` |
| [I3](I3.md) | 2 | fixed | A frozen blind claimant writes over a host that has won a later epoch | `FrozenClaimants.WriteNothingOverTheWinner`, `FrozenClaimants.HideNoLeaseOfTheWinner` in `tools/sim/stories/hidden_winners_test.cc` |
| [J1](J1.md) | 2 | fixed | The expiry spares a process that has outlived its scope | `test_the_expiry_kills_such_a_process` in `tests/test_scopes.py` |
| [J4](J4.md) | 2 | fixed | A host covers up the loss of its last pulse, and grants a lease that the only disk has forgotten | `RestoredOnlyDisk.ShowsInARivalsPulseThoughThatIsSentAgain` in `tools/sim/stories/restored_together_test.cc` |
| [K5](K5.md) | 2 | fixed | A rebase takes no lease, and a live revert is refused too late | `test_qemu_img_rewrites_an_image_only_under_its_leases`, `test_a_live_revert_is_refused_if_the_guest_could_not_start_again` in `tests/test_libvirt_writes.py`; `test_a_live_revert_is_refused_while_the_guest_still_runs` in `tests/libvirt/write_stories.py` |
| [K6](K6.md) | 2 | fixed | The only disk is restored while a holder runs, and a rival reconnects first | `RestoredTogether.AHolderKeepsALeaseThatTheCopiesLack`, `RestoredTogether.SoDoesAReader`, `RestoredTogether.AHolderWhoseLastPulsesAreLostIsResetFirst`, `RestoredTogether.AnOfferThatWasTakenBackIsNotTakenAgain`, `RestoredTogether.ADeadHoldersLeaseMovesOnceItsWritesHaveEnded`, `OnlyDiskRestored.ARivalThatHasJustStartedWaitsToo`, `OnlyDiskRestored.AnIdThatTheCopiesShowAsFreeIsNotTakenTwice` in `tools/sim/stories/restored_together_test.cc` |
| [K7](K7.md) | 2 | fixed | A lock LUN in use looks blank | `test_a_lock_disk_looks_taken` in `tests/test_new_disks.py` |
| [K8](K8.md) | 2 | fixed | Generations fall when a cluster is formatted anew | `test_generations_rise_across_a_new_format`, `test_the_disk_that_is_left_gives_a_floor_that_needs_no_clock` in `tests/test_new_disks.py` |
| [K9](K9.md) | 2 | fixed | A watchdog that never resets is accepted | `DeviceFactsTest.ADeviceThatNeverResetsIsRefused` in `src/watchdog/devices/device_test.cc`; `Doctor.RefusesWhatTheFeederWould` in `src/cli/doctor/doctor_test.cc` |
| [K10](K10.md) | 2 | fixed | The checks for a wrong LUN are silently off for some WWIDs | `Designators.EveryKindTellsALunFromItsNeighbour` in `src/platform/disks/designators_test.cc`; `Doctor.SaysWhenAPathsIdentityCannotBeChecked` in `src/cli/doctor/doctor_test.cc` |
| [K101](K101.md) | 2 | fixed | H51 is marked fixed, but a rival takes a running holder's lease 30 s early | `SlowWitness.SpeaksForAHostThatRidesOutACut` in `tools/sim/stories/slow_witnesses_test.cc` |
| [K105](K105.md) | 2 | fixed | A lost lease leaves the list for a request whose client has gone | `Starts.AGrantThatNoClientHeardOfLeavesTheGuestLost` in `tools/sim/stories/starts_test.cc` |
| [K106](K106.md) | 2 | fixed | A volume grows onto another array, which its takeover does not drain | `test_a_volumes_lock_comes_to_guard_a_lun_that_is_added` in `tests/test_lvm_changes.py` |
| [K109](K109.md) | 2 | fixed | A judge ignores a last pulse that its host counted on snapshots | `LastPulses.CountThoughOnlySnapshotsMadeTheirMajority` in `tools/sim/stories/last_pulses_test.cc` |
| [K112](K112.md) | 2 | fixed | A file with no identity is guarded only by a key | `test_no_key_stands_in_for_a_files_identity` in `tests/test_image_spellings.py`; `test_one_with_no_identity_needs_a_lease_that_names_its_array` in `tests/test_libvirt_overwrites.py` |
| [K113](K113.md) | 2 | fixed | A guest gets the second device of a mounted F2FS | `test_nor_that_of_an_f2fs_which_only_its_superblock_lists` in `tests/test_libvirt_mounted_devices.py` |
| [K114](K114.md) | 2 | fixed | Writes that are sent twice are not watched on a host whose lock disks are all NBD | `NbdDiskTest.TellsOfABreakInAConnectionThatOnlyImagesUse` in `src/platform/disks/nbd_disk_test.cc` |
| [K123](K123.md) | 2 | fixed | With one array down and another restored, a dead holder's last write is not waited for | `MissingArrays.AreDrainedForAForgottenHolderOfAnUnmappedLease`, `MissingArrays.AreDrainedForADeadHostThatNeededThem`, `MissingArrays.KeepABlindFleetFromGrantingWhatNamesThem`, `MissingArrays.AreDrainedForAForgottenHolderIfTheLeaseNamesThem` in `tools/sim/stories/missing_arrays_test.cc` |
| [K204](K204.md) | 2 | fixed | `tenure::Guard` skips the drain on a cancelled thread or an early return | `test_a_guard_drains_unless_it_is_told_that_the_writes_have_ended` in `tests/test_scopes.py` |
| [K209](K209.md) | 2 | fixed | `lvmlockctl --drop` frees a running command's lock | `test_a_command_keeps_the_locks_of_a_group_that_is_dropped`, `test_and_one_that_lvmlockd_releases_under_it` in `tests/test_lvm_changes.py` |
| [K210](K210.md) | 2 | fixed | A cordoned host accepts a migration, and then refuses its leases | `test_a_migration_is_refused_as_it_begins`, `test_a_migration_that_has_begun_arrives` in `tests/test_libvirt_cordons.py` |
| [K211](K211.md) | 2 | fixed | A save on a cordoned host hangs, succeeds, and cannot be restored | `test_a_guest_that_has_a_share_is_saved_and_restored` in `tests/test_libvirt_cordons.py` |
| [K212](K212.md) | 2 | fixed | Generations fall after the runbook's restore of every disk | `RestoredBackups.LetNoGenerationFallHoweverManyMaintenancesTheyMissed`, `RestoredBackups.LetNoneFallThoughTheWallClockIsUnset` in `tools/sim/stories/restored_backups_test.cc`; `test_a_host_joins_no_revision_that_starts_below_one_that_it_has_seen` in `tests/test_restored_backups.py` |
| [K213](K213.md) | 2 | fixed | An interrupted maintenance takes a retired LUN back | `InterruptedMaintenance.TakesNoRetiredLunBack`, `InterruptedMaintenance.TakesNoWordOfADrainFromADiskThatMayBeRetired` in `tools/sim/stories/interrupted_maintenance_test.cc` |
| [K214](K214.md) | 2 | fixed | A maintenance that is interrupted twice advises a flag that erases the lost guests | `InterruptedMaintenance.KeepsTheLostGuestsThoughADiskMissedTheLastOne` in `tools/sim/stories/interrupted_maintenance_test.cc` |
| [K218](K218.md) | 2 | fixed | A holder that came and went makes a taker with other image disks skip a drain | `DisputedDisks.AReaderThatCameAndWentHidesNoKilledReadersDisk`, `DisputedDisks.NorADeadHosts`, `DisputedDisks.NorOneThatTheNextHolderOfItsIdAnswersFor`, `DisputedDisks.NorDoesAnEarlierWriterThatIsStillDraining` in `tools/sim/stories/disputed_disks_test.cc` |
| [K219](K219.md) | 2 | fixed | `--forget=false` forgets a guest, and an empty `--shared=` makes the next lease shared | `test_a_flag_that_is_false_is_off_and_numbers_are_decimal`, `test_it_is_bad_usage`, `test_no_program_takes_the_next_word_for_an_empty_value` in `tests/test_misread_words.py` |
| [K220](K220.md) | 2 | fixed | `tenure format` revives a used LUN's old partitions | `test_a_format_brings_no_partition_back`, `test_nor_does_a_repair`, `test_a_maintenance_removes_those_that_are_back` in `tests/test_used_luns.py` |
| [K251](K251.md) | 2 | fixed | A silent outage before a restore causes no check-ins | `RestoreSigns.IncludeAnOutageThatBreaksNoConnectionUntilItEnds`, `RestoreSigns.IncludeAnOutageThatTheDaemonMissed` in `tools/sim/stories/restore_signs_test.cc` |
| [K252](K252.md) | 2 | fixed | Restored disks that return one after another are trusted with no check-ins | `RestoreSigns.IncludeDisksThatReturnOneByOne`, `RestoreSigns.IncludeADiskThatHasYetToReturn` in `tools/sim/stories/restore_signs_test.cc` |
| [K253](K253.md) | 2 | fixed | A host that boots after a restore ends a running rival's check-ins | `RestoreSigns.AreNotUndoneByANewcomer`, `RestoreSigns.AreNotUndoneByAPeerThatHasSeenNone` in `tools/sim/stories/restore_signs_test.cc` |
| [K254](K254.md) | 2 | fixed | A restart of a rival's daemon ends its check-ins | `RestoreSigns.OutlastARestart` in `tools/sim/stories/restore_signs_test.cc` |
| [K255](K255.md) | 2 | fixed | After a restore, a host that boots or reloads does not drain the dead holder's array | `RestoreSigns.MakeANewcomerDrainAnArrayThatHoldsWrites`, `RestoreSigns.MakeTheNextDaemonDrainIt`, `RestoreSigns.MakeAHostThatTakesAVotersWordDrainIt` in `tools/sim/stories/restore_signs_test.cc` |
| [K256](K256.md) | 2 | fixed | A daemon that crashes just after finding its writes lost forgets it | `RestoreSigns.IncludeALossThatTheLastDaemonFound` in `tools/sim/stories/restore_signs_test.cc` |
| [K257](K257.md) | 2 | fixed | Probation waits for no saved record | `RestoreSigns.KeepANewcomerWaitingForTheRecordThatAPulseNames` in `tools/sim/stories/restore_signs_test.cc` |
| [K351](K351.md) | 2 | fixed | A start of over 10 s is killed, and recorded as running | `test_a_slow_start_that_ends_has_failed` in `tests/test_rescues.py` |
| [K352](K352.md) | 2 | fixed | A start that fails after 10 s, as libvirtd has crashed, is recorded as running | `Fleet.OnlyLibvirtsHookSettlesAGuestWhoseStartHasFailed` in `src/ha/fleet_test.cc` |
| [K353](K353.md) | 2 | fixed | A start that fails while the daemon is away is recorded as running | `test_a_guest_that_ends_while_the_daemon_is_away_has_failed_to_start` in `tests/test_rescues.py` |
| [K354](K354.md) | 2 | fixed | A late start that is refused takes its guest off the list | `Starts.OneByHandThatFailsLeavesTheGuestLost` in `tools/sim/stories/starts_test.cc`; `test_a_start_by_libvirt_counts_only_from_its_hook` in `tests/test_rescues.py` |
| [K355](K355.md) | 2 | fixed | A `virsh start` that fails takes a lost guest off the list | `test_a_start_by_libvirt_counts_only_from_its_hook` in `tests/test_rescues.py` |
| [K356](K356.md) | 2 | fixed | A guest whose host dies just after it resumes is never listed | `test_a_guest_whose_host_dies_as_it_resumes_is_listed` in `tests/test_rescues.py`; `TakeBacks.OneThatIsRelistedOutlastsItsHostThoughTheDaemonDiedAtAnyStep` in `tools/sim/stories/starts_test.cc` |
| [K361](K361.md) | 2 | fixed | A fenced host's guest with a long `--notice` is not listed as lost | `OrderOutcomes.AGuestThatStopsAsItsHostObeysIsListed` in `tools/sim/stories/order_outcomes_test.cc` |
| [K417](K417.md) | 2 | fixed | A guest with local NVRAM is restarted on another host's copy | `test_a_guest_with_local_state_has_none` in `tests/test_libvirt_definitions.py` |
| [K602](K602.md) | 2 | fixed | A guest with `virsh autostart --once` boots on the image that it had left | `test_nor_on_any_other_image_until_it_is_forgotten` in `tests/test_libvirt_stale_starts.py`; `test_libvirt_does_not_by_itself_start_it_on_an_image_that_it_has_left` in `tests/libvirt/comeback_stories.py` |
| [K603](K603.md) | 2 | fixed | `env -S`, `runuser` and `setpriv` get a service's command past its refusal | `test_a_command_that_only_asks_a_service_is_refused` in `tests/test_run_endings.py` |
| [K703](K703.md) | 2 | fixed | A host that boots long after a hidden holder's death does not drain for it | `HiddenHolders.AreDrainedForByAHostThatBootsLongAfterwards`, `HiddenHolders.AreDrainedForAfterALaterGapOrARestart` in `tools/sim/stories/hidden_holders_test.cc` |
| [K704](K704.md) | 2 | fixed | A hidden holder is drained for only on the disks of its ID's next holder | `HiddenHolders.AreDrainedForThoughTheirIdHasAnHeir`, `HiddenHolders.AreDrainedForByHostsThatLackTheDiskOnWhichTheirJudgeSawThem` in `tools/sim/stories/hidden_holders_test.cc` |
| [K705](K705.md) | 2 | fixed | A vote drops the wait for a hidden holder | `HiddenHolders.AreDrainedForAfterTheirArrayIsVotedOut` in `tools/sim/stories/hidden_holders_test.cc` |
| [K706](K706.md) | 2 | fixed | A presenter ignores a hidden host that has taken its offer | `HiddenHolders.MayHaveTakenAnOffer` in `tools/sim/stories/hidden_holders_test.cc` |
| [K712](K712.md) | 2 | fixed | A lease that names a removed disk is taken over with no drain | `MovedImages.AreDrainedForATakerThatNamesTheirDisk`, `MovedImages.AreDrainedAfterAReader`, `MovedImages.AreDrainedThoughTheDeadHoldersIdIsInUseAgain`, `MovedImages.AreDrainedAfterAHolderIsKilledOnALiveHost`, `RemovedDisks.LeaveAHolderUnmappedThoughOthersGetTheirNumbers` in `tools/sim/stories/moved_images_test.cc`; `DeviceArrays.RuleOutNoDeviceForALeaseWhoseDiskHasLeft` in `src/daemon/holders/device_arrays_test.cc` |
| [K713](K713.md) | 2 | fixed | `disk replace` misses a guest that starts while the new disk is written | `Plan.TakesNoNewLeaseOnTheOldArray`, `Plan.EndsForAnUnmappedLeaseThatCameAsTheNewDiskWasWritten` in `tools/sim/stories/replacement_plans_test.cc` |
| [K714](K714.md) | 2 | fixed | A replacement that was called off is finished later, with a stale `--vacated` | `Plan.ShowsInStatusUntilTheOperatorEndsItInItsFirstRound`, `Plan.ThatNoHostHasSeenEndsToo`, `Plan.CanBeEndedWhileTheNewDiskIsWritten`, `Plan.CanBeEndedThoughTheOldDiskIsDown`, `Plan.DoesNotGoByAnOldWordThatTheArrayIsVacated` in `tools/sim/stories/replacement_plans_test.cc` |
| [K715](K715.md) | 2 | fixed | With a disk voted out, the runbook's rescue can only erase every guest's definition | `SecondLostArray.LeavesTheGuestsIfTheFirstWasVotedOut`, `SecondLostArray.LeavesTheGuestsOnTheOperatorsWord` in `tools/sim/stories/after_changes_test.cc` |
| [K716](K716.md) | 2 | fixed | Daemons write to a replaced LUN, though it now holds a file system | `RetiredDisk.IsNotWrittenAgainOrOnceItHasOtherData` in `tools/sim/stories/replacement_plans_test.cc` |
| [K725](K725.md) | 2 | fixed | A protected device stays writable after its lease | `test_a_device_that_was_exempt_at_its_grant_keeps_the_flag_of_its_end`, `test_a_partition_has_a_flag_of_its_own_under_its_disks` in `tests/test_flag_owner.py` |
| [K726](K726.md) | 2 | fixed | A protected device becomes read-only under its holder once it is added again | `test_a_partition_that_is_added_again_is_still_its_holders` in `tests/test_flag_owner.py`; `protected_volume_is_added_again` in `tools/san/protected_devices.py` |
| [K727](K727.md) | 2 | fixed | A reload makes a device read-only under a process that has it open for writing | `test_no_writer_is_overlooked` in `tests/test_flag_owner.py` |
| [K728](K728.md) | 2 | open | A host can swap to a protected volume without its lease | `protected_swap_by_hand`, `protected_swap_in_fstab` in `tools/san/protected_devices.py` |
| [K731](K731.md) | 2 | fixed | A drain boots a guest that has been stopped, from a definition older than its snapshot | `test_one_that_has_arrived_unseen_and_been_stopped_is_not_booted` in `tests/libvirt/drain_stories.py`; `test_one_that_is_stopped_on_purpose_as_it_arrives_is_not` in `tests/test_libvirt_marks.py`; `Marks.OneThatTheHookSaysWasStoppedDoesNot` in `tools/sim/stories/marks_test.cc` |
| [K732](K732.md) | 2 | fixed | A drain that takes over two minutes loses a guest whose destination's libvirtd has crashed | `test_a_guest_that_ends_in_its_migration_runs_again_while_the_next_takes_minutes` in `tests/libvirt/drain_stories.py`; `test_one_that_libvirt_ends_as_it_arrives_is_rescued_there` in `tests/test_libvirt_marks.py`; `Marks.AnArrivalThatEndsKeepsItsLeaseAndIsLostIfItsHostDiesAtAnyStep` in `tools/sim/stories/marks_test.cc` |
| [K733](K733.md) | 2 | fixed | A drain destroys the last copy of a guest that has no definition | `test_the_last_copy_of_a_guest_with_no_definition_is_kept` in `tests/libvirt/drain_stories.py` |
| [K734](K734.md) | 2 | fixed | A drain replaces a right persistent definition with a stale one | `test_it_is_replaced_when_the_guest_comes_there`, `test_until_then_it_starts_nothing`, `test_a_pending_change_outlasts_a_start_on_the_guests_own_host` in `tests/libvirt/old_definition_stories.py` |
| [K735](K735.md) | 2 | fixed | A drain migrates a guest that has since been told to park, or been given a label | `test_a_guest_that_changes_during_a_migration_stays` in `tests/libvirt/drain_stories.py`; `test_one_that_is_being_parked_does_not_migrate` in `tests/test_libvirt_marks.py` |
| [K736](K736.md) | 2 | fixed | A guest with a writable local folder is restarted on another host's folder | `test_a_guest_with_local_state_has_none` in `tests/test_libvirt_definitions.py` |
| [K737](K737.md) | 2 | fixed | After two disks are removed, a guest with two leases never comes back | `RemovedDisks.KeepNoLeaseOfAGuestFromIt`, `MovedImages.AreDrainedForATakerThatNamesTheDiskThatLeft` in `tools/sim/stories/moved_images_test.cc` |
| [K741](K741.md) | 2 | fixed | After a change of hostname, every fence of a running node succeeds | `test_a_node_keeps_its_name_until_it_has_left_cleanly`, `test_a_copy_of_a_nodes_disk_has_its_own_name` in `tests/test_certain_fences.py` |
| [K742](K742.md) | 2 | fixed | A kubelet runs under an out-of-service taint with the other effect | `test_no_kubelet_is_admitted_under_a_taint_of_either_effect`, `test_an_operators_taint_counts_whatever_its_effect` in `tests/test_kubernetes_controller.py` |
| [K743](K743.md) | 2 | fixed | After a restore and a maintenance, a certain fence succeeds for a host that was never reset | `CertainFences.TakeNoRestoredListingForProof` in `tools/sim/stories/certain_fences_test.cc` |
| [L7](L7.md) | 2 | fixed | Two readers' writes interleave across a writer that skips their disk | `ReadersPastAWriter.WaitForAReaderThatEndedBeforeIt`, `ReadersPastAWriter.WaitForItOnItsOwnHostToo`, `ReadersPastAWriter.SeeThatItHasEndedIfTheWriterCould`, `ReadersPastAWriter.WaitForAReaderWhoseHostDiedBeforeIt`, `ReadersPastAWriter.WaitForAReaderWhoseIdHasANewHolder`, `ReadersPastAWriterInAFleet.WaitForAReaderWhoseVerdictHasNotReachedThem` in `tools/sim/stories/readers_past_a_writer_test.cc` |
| [L17](L17.md) | 2 | fixed | A host that goes blind during its claim wins an epoch that has been won | `LatePosts.AreAwaitedByAHostThatGoesBlindDuringItsClaim` in `tools/sim/stories/late_posts_test.cc` |
| [L20](L20.md) | 2 | fixed | `disk repair` forgets an undrained holder once its host ID is used again | `UnheardWriters.CountOnceTheirIdIsUsedAgain`, `UnheardWriters.CountOnceTheirSuccessorHasLeft`, `UnheardWriters.CountIfTheirHostHasLeft`, `Repair.IsRefusedAtTheOldAddressByAHostThatTrustsItsDisksBlind` in `tools/sim/stories/unheard_writers_test.cc`; `OutrankedClaimants.AreNotForgottenByARepair` in `tools/sim/stories/outranked_claimants_test.cc` |
| [L21](L21.md) | 2 | fixed | A backup of a disk that is restored on another array needs no `--vacated` | `NewAddress.IsRefusedThoughItsLunHasOnlyMissedAMaintenance` in `tools/sim/stories/maintenance_test.cc` |
| [L25](L25.md) | 2 | no fix possible | In a cluster that allows disks with no WWID, a copy of one passes for it | `MovedDisks.PassNoDrainCheckForTheOldArray` in `tools/sim/open_bugs/moved_disks_test.cc`; `Identities.ACopyOnAnotherArrayPassesNoDrainCheckForTheOldOne`, `Identities.DisksWithNoWwidAreRefusedUntilTheClusterAllowsThem` in `tools/sim/stories/identities_test.cc`; `test_a_host_with_a_real_watchdog_refuses_disks_that_have_no_wwid` in `tests/test_set_up.py` |
| [L26](L26.md) | 2 | fixed | A repair takes a host's word that is no longer true | `UrgentRepairs.TakeNoWordThatHasCeasedToBeTrue` in `tools/sim/stories/urgent_repairs_test.cc` |
| [L32](L32.md) | 2 | fixed | A repair takes the last word of a host that has hung or died | `UrgentRepairs.TakeNoWordFromBeforeTheyBegan`, `UrgentRepairs.TakeNoWordThatWasMeantForAnother` in `tools/sim/stories/urgent_repairs_test.cc` |
| [L34](L34.md) | 2 | fixed | A reload takes a copy of a disk at a new address for that disk | `test_a_reload_takes_a_renamed_disk_and_refuses_a_copy` in `tests/test_restart_hazards.py` |
| [L37](L37.md) | 2 | fixed | A reload takes a copy that has the last renewal, or does not answer yet, for its disk | `test_a_copy_that_has_the_last_renewal_is_refused`, `test_so_is_one_that_has_just_been_made_of_a_disk_that_works`, `test_so_is_an_address_that_does_not_answer_yet`, `test_a_host_is_led_back_from_a_blank_disk_and_leaves_it_blank` in `tests/test_reload_moves.py` |
| [N4](N4.md) | 2 | fixed | `tenure run` is given a command that only asks a service | `test_a_command_that_only_asks_a_service_is_refused` in `tests/test_run_endings.py` |
| [Q1](Q1.md) | 2 | fixed | Three or five disks are restored together under running hosts, and a rival does not wait for them | `RestoredMajority.ABriefBreakHidesNoRenewalThatEndsALongCut`, `RestoredMajority.ARivalWaitsThoughTheDisksAreBackAtOnce`, `RestoredMajority.ARivalThatHasJustStartedWaitsForTheHostsThatTheCopiesShow`, `RestoredMajority.GenerationsRiseThoughTheCopiesShowHostsThatRan` in `tools/sim/stories/probation_test.cc`; `RestoreSigns.IncludeABriefBreakThatHidesPulses`, `BriefBreaks.OfEveryDiskBeginAFailoversWaitAgain`, `BriefBreaks.ThatKeepComingPutOffAFailoverOnlyUntilTheyEnd` in `tools/sim/stories/restore_signs_test.cc`; `OldCopies.AnIdThatTheCopiesShowAsFreeIsNotTakenTwice`, `HeadStarts.AreNotHiddenFromAWaitingHostByABriefBreak` in `tools/sim/stories/first_hosts_test.cc` |
| [Q2](Q2.md) | 2 | fixed | A host whose queues grow past the bound keeps its leases, and no takeover outlasts its backlog | `GrownQueues.AreOutlastedByATakeover`, `GrownQueues.AreOutlastedByAHostThatStartsAfterTheDeath`, `GrownQueues.AreOutlastedByAHostThatHasOnlyReadTheVerdict`, `GrownQueues.BecomeTheBoundAtTheNextMaintenance` in `tools/sim/stories/grown_queues_test.cc` |
| [Q4](Q4.md) | 2 | fixed | A witness's word ends a second before the holder's fence deadline | `TroubledWitness.IsBelievedToTheEndOfTheFenceTime` in `tools/sim/stories/lone_witnesses_test.cc` |
| [R52](R52.md) | 2 | fixed | A libvirtd that hung carries out a rescue's start after the guest has changed or stopped | `test_a_rescues_start_is_refused_once_the_guest_has_been_stopped` in `tests/libvirt/comeback_stories.py` |
| [R102](R102.md) | 2 | no fix possible | A command that succeeds with a write unanswered gets no drain | `test_a_command_that_succeeds_with_a_write_unanswered_keeps_the_lease` in `tests/test_uncovered_writers.py`; `test_so_is_one_that_has_connected_to_a_lock_disks_port`, `test_and_one_whose_server_the_host_has_only_now_logged_in_to` in `tests/test_uncovered_writers.py`; `Peers.MayEachHaveConnectedToALockDiskThatIsBehindAUnixSocket` in `src/daemon/clients_test.cc`; `test_a_name_with_image_disks_drains_after_a_failure_that_its_command_ignored`, `test_an_unmapped_name_drains_the_array_of_a_device_that_has_failed` in `tests/alone/test_read_only_flags.py`; `open_multipath_map`, `failed_write_on_nvme` in `tools/san/open_images.py` |
| [R103](R103.md) | 2 | no fix possible | A program that lets go with a request uncollected gets no drain | `test_a_block_that_ends_with_a_write_unanswered_keeps_the_lease` in `tests/test_uncovered_writers.py`; `test_and_a_program_that_has`, `test_even_if_its_lease_is_unmapped_or_it_offers_that` in `tests/test_uncovered_writers.py`; `test_a_clean_end_drains_if_nothing_counts_the_images_failed_writes` in `tests/alone/test_read_only_flags.py`; `test_so_it_does_for_a_debugger_that_never_sleeps` in `tests/alone/test_borrowed_memory.py` |
| [R104](R104.md) | 2 | no fix possible | A write that a server with no lock disk has received can land late | `test_a_write_that_another_server_has_received_keeps_the_lease` in `tests/test_uncovered_writers.py`; `network_disks_of_commands` in `tools/san/queues.py` |
| [R120](R120.md) | 2 | fixed | A rescued name can have a lower generation than its image's last holder | `test_a_rescued_names_generation_follows_its_images_last_holder`, `test_a_rescuer_knows_a_taker_with_an_image_by_the_rescues_generation` in `tests/test_aliases.py`; `Starts.ATakerWithAnImageGetsALaterGenerationAndTheRescuerKeepsItsOwn` in `tools/sim/stories/starts_test.cc` |
| [R270](R270.md) | 2 | fixed | A joiner that lacks a disk and is frozen for a moment does not outlast its peers' leave | `FarArray.IsReadBeforeSuchAJoinerIsGrantedThoughAFreezeMadeEveryDiskLookFar` in `tools/sim/stories/laggards_test.cc` |
| [R271](R271.md) | 2 | fixed | A ballot or a verdict whose host is frozen passes over a disk that answers | `FrozenBallot.StillReadsTheOnlyDiskThatHasAGrant`, `FrozenBallot.ReadsAFarDiskWhoseAnswersHaveWaitedThroughTwoFreezes` in `tools/sim/stories/frozen_ballots_test.cc`; `SilentLosses.AVerdictHearsThatDiskThoughItsJudgeIsFrozenWhileItWaits` in `tools/sim/stories/silent_losses_test.cc` |
| [R272](R272.md) | 2 | fixed | A short freeze ends the wait of a host on young snapshots, where the watchdog is a stand-in | `FrozenStray.OutlastsLeaveInAClusterThatRequiresWwids`, `FrozenStray.OutlastsLeaveInAClusterThatAllowsNoWwid` in `tools/sim/stories/frozen_ballots_test.cc` |
| [R360](R360.md) | 2 | fixed | A machine that has heard of longer timers takes the word of a peer that has not | `LongerTimers.AreAwaitedThoughAPeerStartedSooner` in `tools/sim/stories/longer_timers_test.cc` |
| [R424](R424.md) | 2 | fixed | The end of an old, paused copy of a guest takes that guest off the list | `test_an_old_copy_of_a_guest_has_no_say_over_its_rescue` in `tests/test_rescues.py` |
| [R425](R425.md) | 2 | fixed | A lost guest that libvirt starts while the daemon restarts keeps its old definition | `test_a_start_by_libvirt_waits_for_the_daemon_to_mark_it` in `tests/test_rescues.py` |
| [R443](R443.md) | 2 | no fix possible | After a power loss, a restored disk and a disk that is away can give an old list | `UnsweptWill.ListsNoStoppedGuestWhileNoHostReachesItsOnlyCopy` in `tools/sim/open_bugs/unswept_wills_test.cc` |
| [R500](R500.md) | 2 | fixed | Generations can fall after a restore and a maintenance, with a wrong clock or after hosts died | `RestoredBackups.LetNoneFallThoughTheyUndoAMaintenanceThatCouldNotSeeAll`, `RestoredBackups.GetNoMaintenanceFromAClockThatIsBehindWhileADiskIsLeftOut`, `RestoredBackups.LetNoneFallThoughTheWallClockIsUnset` in `tools/sim/stories/restored_backups_test.cc`; `test_generations_rise_though_no_machine_remembers_the_maintenance_that_was_undone` in `tests/test_restored_backups.py`; `test_generations_rise_past_maintenances_of_that_release_which_a_restore_undid` in `tests/test_released_disks.py` |
| [R502](R502.md) | 2 | fixed | A LUN that a host with no active volume adds is not guarded at once | `test_a_lun_that_a_host_with_no_volume_adds_is_guarded_at_once`, `test_and_until_the_others_see_it_even_if_they_are_cordoned` in `tests/test_lvm_changes.py` |
| [R520](R520.md) | 2 | fixed | Machines that have not run since a backup of minutes ago take its guests for lost | `test_even_if_no_machine_has_run_since_the_backup` in `tests/test_restored_backups.py`; `RestoredBackups.KeepTheirGuestsOnlyOnTheOperatorsWord` in `tools/sim/stories/restored_backups_test.cc` |
| [R521](R521.md) | 2 | fixed | With no WWIDs, a maintenance takes retired LUNs that were replaced behind the same address | `RestoredBackups.AreToldFromRetiredLunsThatSawEachOthersRepairs`, `RestoredBackups.NeedTheOperatorsWordIfDisksWithNoWwidsHaveMoved` in `tools/sim/stories/restored_backups_test.cc` |
| [R522](R522.md) | 2 | fixed | A new LUN loses its guard if its adder stops before the other hosts can see it | `test_and_though_its_adder_stops_the_group_before_they_do`, `test_or_dies_before_the_others_have_a_path_to_it` in `tests/test_lvm_changes.py` |
| [R524](R524.md) | 2 | fixed | One silent rollback of the only disk that two hosts share hides a grant | `RipeClaims.OutliveARollbackOfTheOnlySharedDisk`, `RipeClaims.OutliveARollbackWhileTheRivalIsFrozen` in `tools/sim/stories/ripening_test.cc`; `test_a_grant_outlives_a_rollback_of_the_only_shared_disk` in `tests/test_ripening.py` |
| [R540](R540.md) | 2 | fixed | A new LUN loses its guard if no host with an active volume learns of it | `test_and_even_if_the_others_run_no_lvmlockd` in `tests/test_lvm_changes.py` |
| [R560](R560.md) | 2 | fixed | A young backup that looks like a stop still gives its guests for lost | `RestoredBackups.KeepNoGuestUnaskedThoughItsHostLackedTheLastDiskOnlyAtTheEnd`, `RestoredBackups.KeepTheirGuestsOnlyOnTheOperatorsWord` in `tools/sim/stories/restored_backups_test.cc` |
| [R561](R561.md) | 2 | fixed | With no WWIDs, a maintenance takes retired LUNs that have gone back to a backup | `RestoredBackups.AreNotTakenForRetiredLunsThatHaveGoneBackToThem` in `tools/sim/stories/restored_backups_test.cc` |
| [R563](R563.md) | 2 | fixed | A new LUN loses its guard if its adder ends before any host with a volume learns of it | `test_a_lun_with_a_shared_groups_label_is_refused`, `test_even_if_the_group_gained_it_during_the_wait` in `tests/test_lvm_labels.py` |
| [R820](R820.md) | 2 | fixed | An old copy of a guest that ends just as its host wins the rescue takes the guest off the list | `test_nor_over_one_that_is_won_just_as_it_ends` in `tests/test_rescues.py` |
| [R951](R951.md) | 2 | fixed | A far array, a short freeze and a silent rollback can hide a grant | `FarArray.IsReadOnceAPeerHasLostAnotherThatItsFreezeMadeLookSlow` in `tools/sim/stories/laggards_test.cc`; `test_a_far_array_is_read_after_a_short_freeze_whatever_the_draw` in `tests/test_shifted_stories.py` |
| [R956](R956.md) | 2 | fixed | A guest with no mark outlasts its lease if the keeper is killed | `test_a_command_that_only_asks_a_service_is_refused` in `tests/test_run_endings.py` |
| [S1](S1.md) | 2 | fixed | A host starts on disks that were all restored, under a running holder, to when no host ran | `OldCopies.AHolderThatNoCopyShowsKeepsItsLease`, `HeadStarts.ServeOneHostThoughTheDisksGoBackToTheirFormat`, `HeadStarts.EndOnceAnotherHostMayHaveJoined` in `tools/sim/stories/first_hosts_test.cc`; `test_disks_that_go_back_to_their_format_give_no_second_holder` in `tests/test_first_hosts.py` |
| [S140](S140.md) | 2 | no fix possible | A file on a file server moves while its only descriptor is in a socket's queue | `test_even_if_linux_shows_no_count` in `tests/test_image_writers.py`; `hidden_writers_on_nfs` in `tools/san/hidden_writers.py` |
| [S163](S163.md) | 2 | fixed | Most disks are restored while a rival's daemon restarts, and it does not wait for the holder | `UnseenRestores.DuringAQuickRestartGiveNoSecondHolder`, `UnseenRestores.OfTwoDisksInTurnHideNoRenewal` in `tools/sim/stories/unseen_restores_test.cc` |
| [S180](S180.md) | 2 | fixed | A silent rollback that erases a silent host's return makes its verdict early | `ErasedReturn.OnTheUsualDisksIsOutwaitedByAJudgeThatHearsOne`, `ErasedReturn.OnOtherDisksHasEarnedOnlyTheSlack`, `ErasedReturn.ThatHadRipenedIsOutwaitedByAJudgeWithAGap`, `ErasedReturn.OfOnePulseIsNotTakenForOneThatCameTooLate` in `tools/sim/stories/returns_test.cc` |
| [S181](S181.md) | 2 | fixed | Claims do not fully ripen on slow or overloaded arrays | `RipeClaims.OutliveARollbackWhileEveryArrayIsSlow`, `RipeClaims.OutliveItWhileTheRivalsOtherArrayIsCrowded` in `tools/sim/stories/ripening_test.cc` |
| [S260](S260.md) | 2 | no fix possible | A named mount of an inner folder is not always caught | `test_or_it_is_moved_into_that_folder_under_its_holder`, `test_even_if_each_host_reaches_the_image_by_a_link_of_its_own`, `test_an_images_folder_that_cannot_carry_the_name_is_refused` in `tests/test_carried_names.py` |
| [S305](S305.md) | 2 | fixed | A reload makes a protected device read-only under a holder whose name is a link outside /dev | `test_a_reload_spares_a_holder_whose_name_is_a_link_outside_dev` in `tests/test_protected_devices.py` |
| [S603](S603.md) | 2 | fixed | A protected loop device gets no flag if its holder has another | `test_its_flag_does_not_wait_for_another_loop_device_of_its_holders` in `tests/test_protected_devices.py` |
| [S781](S781.md) | 2 | fixed | A guest's `<pstore>` can be an image that another host writes | `test_a_consoles_log_is_no_image_in_use`, `test_an_nvram_has_one_writer` in `tests/test_libvirt_devices.py` |
| [S901](S901.md) | 2 | fixed | A host can go back to 0.4.1 after that release is shut out | `test_the_last_release_cannot_resume_once_the_level_has_risen` in `tests/test_voted_out.py`; `test_a_program_that_knows_of_no_steps_is_refused` in `tests/test_voted_out.py` |
| [S903](S903.md) | 2 | fixed | A disk that was dead when it was replaced counts again beside one restored disk | `Replacing.ADiskThatWasDeadIsToldOnceItAnswers` in `tools/sim/stories/replacing_test.cc` |
| [S905](S905.md) | 2 | fixed | After disks are added, a certain fence does not wait for their arrays | `Resizing.ACertainFenceWaitsForTheNewDisks` in `tools/sim/stories/resizing_test.cc` |
| [S952](S952.md) | 2 | fixed | A reload into 0.4.1 drops a host's parked guests | `test_the_last_release_cannot_take_over_from_a_daemon_that_has_parked_a_guest` in `tests/test_parking.py` |
| [T3](T3.md) | 2 | fixed | A maintenance forgets that a disk was replaced | `RetiredDisk.IsStillKnownAfterTwoMaintenances`, `RetiredDisk.ThatIsNotKnownAsOneVouchesForNoDrain` in `tools/sim/stories/revisions_test.cc` |
| [T17](T17.md) | 2 | fixed | A snapshot of a guest that is shut off formats another guest's LUN | `test_qemu_img_rewrites_an_image_only_under_its_leases` in `tests/test_libvirt_writes.py`; `test_a_snapshot_does_not_format_a_lun_that_another_guest_writes` in `tests/libvirt/offline_stories.py` |
| [T20](T20.md) | 2 | fixed | A daemon that restarts waives a gone array's drain before it has connected | `GoneGuard.IsNotWaivedWhileAHostConnectsToAnArrayThatAnswers` in `tools/sim/stories/gone_guard_test.cc`; `test_status_from_the_disks_waives_no_drain_if_a_new_lun_answers` in `tests/test_maintenance.py` |
| [T39](T39.md) | 2 | fixed | A read-only mount that is left behind gives later holders on its host old data | `test_a_read_only_mount_that_was_left_behind_gives_no_later_holder_old_data`, `test_a_mount_keeps_its_lease_whether_or_not_it_is_writable` in `tests/alone/test_left_mounts.py` |
| [T44](T44.md) | 2 | fixed | `vol-resize` without `--shrink` truncates a raw volume in use that has grown elsewhere | `test_a_resize_from_an_old_size_does_not_truncate_a_volume_in_use` in `tests/libvirt/overwrite_stories.py` |
| [T45](T45.md) | 2 | fixed | `undefine --remove-all-storage` deletes a volume with no identity that is in use elsewhere | `test_an_undefine_does_not_delete_a_volume_that_is_in_use_elsewhere`, `test_the_volume_of_a_transient_guest_is_not_wiped_on_its_own_host` in `tests/libvirt/overwrite_stories.py`; `test_a_transient_guests_lease_guards_its_volume`, `test_so_does_that_of_a_guest_that_has_been_undefined`, `test_a_volume_that_no_lease_stands_for_is_not_rewritten` in `tests/test_libvirt_overwrites.py` |
| [T50](T50.md) | 2 | fixed | A host that has seen two disks as unshared goes on renewing on them | `LyingDisks.AHostThatSeesTwoUnsharedAndLosesTheThirdIsResetBeforeATakeover`, `DesertedDisks.OutlastARestartOfTheDaemon`, `DesertedDisks.ResetOnlyTheStrayWhenTheThirdDiesForEveryone` in `tools/sim/stories/deserted_disks_test.cc` |
| [T54](T54.md) | 2 | fixed | `disk repair` asks for no `--vacated` if only a filter tells of a holder on the old array | `NewAddress.IsRefusedWhileTheHoldersBeforeAMaintenanceMayWriteToTheOldArray`, `NewAddress.IsRefusedByAHostThatTrustsItsDisksBlind` in `tools/sim/stories/maintenance_test.cc` |
| [T70](T70.md) | 2 | fixed | A lease that is named for a disk moves under a mount of its partition | `test_a_partitions_mount_from_another_cgroup_keeps_the_lease_that_names_its_disk` in `tests/alone/test_left_mounts.py` |
| [T73](T73.md) | 2 | fixed | A snapshot or a copy formats a shareable LUN that another guest uses | `test_a_shareable_disk_is_not_overwritten` in `tests/test_libvirt_overwrites.py` |
| [T76](T76.md) | 2 | fixed | A removed definition lets a volume command overwrite another guest's image | `test_an_old_definition_does_not_vouch_for_a_volume_that_is_reused` in `tests/test_libvirt_overwrites.py` |
| [T80](T80.md) | 2 | fixed | A `<shareable/>` LUN is written beside a guest that has a volume on it | `test_a_shareable_whole_and_a_writer_of_a_part_keep_each_other_out` in `tests/test_libvirt_shareable_disks.py`; `test_no_part_is_gained_or_rewritten_under_a_shareable_whole` in `tests/test_libvirt_shareable_disks.py`; `test_a_shareable_lun_and_a_volume_on_it_keep_each_other_out` in `tests/libvirt/image_stories.py` |
| [T83](T83.md) | 2 | fixed | A prompt `disk repair` asks for no `--vacated` while other hosts use the old array | `Repair.IsRefusedBeforeTheOtherHostsHaveSaidWhatTheyReach` in `tools/sim/stories/repairs_test.cc` |
| [T84](T84.md) | 2 | fixed | After `disk gone`, a repair on another array never asks for `--vacated` | `Repair.IsRefusedIfAnArrayThatWasDeclaredGoneMayBeBack` in `tools/sim/stories/repairs_test.cc` |
| [T91](T91.md) | 2 | fixed | A lease that is named for an absolute link names no device | `test_a_name_may_be_an_absolute_link` in `tests/alone/test_others_mounts.py` |
| [T94](T94.md) | 2 | fixed | A stray record of a later epoch hides a blind claimant's generations | `OutrankedClaimants.LetNoGenerationFall` in `tools/sim/stories/outranked_claimants_test.cc` |
| [T95](T95.md) | 2 | fixed | A stray host's drains are taken for a blind claimant's | `OutrankedClaimants.AreDrainedOnceTheirIdIsUsedAgain`, `OutrankedClaimants.AreDrainedOnceAnotherHostHasSettledTheDispute`, `OutrankedClaimants.BequeathTheirLeasesToTheNextHolderOfTheId` in `tools/sim/stories/outranked_claimants_test.cc` |
| [T97](T97.md) | 2 | fixed | A stray record hides that a blind claimant took an offer | `OutrankedClaimants.KeepTheOffersThatTheyTook` in `tools/sim/stories/outranked_claimants_test.cc` |
| [T100](T100.md) | 2 | fixed | Another holder's open passes for a service's mount | `test_a_bystanders_open_takes_over_no_services_mount` in `tests/alone/test_mount_evidence.py` |
| [T101](T101.md) | 2 | fixed | A remount in a container keeps no lease | `test_a_remount_in_a_container_keeps_the_lease` in `tests/alone/test_mount_evidence.py` |
| [T106](T106.md) | 2 | fixed | A qcow2 image in a `<slice>` writes another guest's disk as its data file | `test_no_other_header_is_taken_for_the_one_that_qemu_reads` in `tests/test_libvirt_data_files.py`; `test_nor_by_a_header_in_a_slice` in `tests/libvirt/overwrite_stories.py` |
| [T108](T108.md) | 2 | fixed | `undefine --nvram` removes the NVRAM in use of a guest whose firmware libvirt picks | `test_nor_is_the_one_that_libvirt_picks` in `tests/test_libvirt_devices.py` |
| [T113](T113.md) | 2 | fixed | A start empties or removes an image in use, as a character device's file or socket | `test_a_consoles_log_is_no_image_in_use` in `tests/test_libvirt_devices.py`; `test_a_refused_start_removes_no_image_at_the_path_of_a_socket` in `tests/libvirt/overwrite_stories.py` |
| [T120](T120.md) | 2 | fixed | `disk repair` takes a host's silence for proof that it has left the old array | `Repair.IsRefusedWhileTheOldArrayHangsForTheOtherHosts`, `Repair.IsRefusedIfTheHostThatUsedTheOldArrayHasDied` in `tools/sim/stories/repairs_test.cc` |
| [T121](T121.md) | 2 | fixed | After `disk gone`, a copy of the old LUN on another array needs no `--vacated` | `Repair.IsRefusedOnACopyOfADiskThatWasDeclaredGone` in `tools/sim/stories/repairs_test.cc` |
| [T202](T202.md) | 2 | fixed | A joiner that freezes on young snapshots grants through them once they are old | `FrozenJoiner.GrantsNothingThroughSnapshotsThatAgedMeanwhile` in `tools/sim/stories/probation_test.cc` |
| [T230](T230.md) | 2 | fixed | A rescued command puts its old definition back after 10 s | `test_a_rescued_command_undoes_no_change_of_its_definition` in `tests/test_lost.py` |
| [T290](T290.md) | 2 | fixed | After a restore to different moments, a joiner grants too low a generation | `WallClocks.DoSoAfterARestoreToDifferentMoments` in `tools/sim/stories/wall_clocks_test.cc` |
| [T332](T332.md) | 2 | fixed | A watcher never hears of a leader behind a gate that it has not seen open | `Gates.HideNoLeaderFromAWatcher` in `tools/sim/stories/growth_test.cc` |
| [T334](T334.md) | 2 | fixed | A disk that catches up gets a holder's page, but no flag | `Cells.OfADiskThatMissedAGrantShowItBeforeAnotherLosesItInSilence` in `tools/sim/stories/announcements_test.cc` |
| [T420](T420.md) | 2 | fixed | A daemon that restarts onto new snapshots misses the first leave to pass over a far disk | `Laggards.AFirstLeaveHidesNoGrantOfADaemonThatRestartsOntoYoungSnapshots`, `Laggards.ALaterLeaveHidesNoGrantOfAHostOnYoungSnapshots` in `tools/sim/stories/laggards_test.cc` |
| [T421](T421.md) | 2 | fixed | A far disk's note can lack a holder, and a silent loss on another disk then hides it | `FarCell.ShowsAGrantWhosePageCameAfterANeighboursNote` in `tools/sim/stories/far_cells_test.cc` |
| [T451](T451.md) | 2 | fixed | A write of a failed repair can land on what its host writes later | `Repair.AHostDrainsItsFailedRepairBeforeItUsesAnothers` in `tools/sim/stories/repairs_test.cc` |
| [T601](T601.md) | 2 | fixed | A silent rollback is never caught if the host is granted a lease just after it | `LastPulses.ShowARollbackThoughAGrantFollowsIt` in `tools/sim/stories/last_pulses_test.cc` |
| [T605](T605.md) | 2 | fixed | A newcomer whose probation ends by verdicts does not follow the wall clock | `RestoredDisks.LetNoGenerationFallThoughTheirHostsHadShortSpans` in `tools/sim/stories/probation_test.cc` |
| [T622](T622.md) | 2 | fixed | An image's generations fall, and `who` names a waiter as its holder | `test_a_waiter_for_an_image_does_not_hold_its_name`, `test_nor_does_it_keep_the_image_from_a_holder_of_the_name` in `tests/test_image_paths.py` |
| [T627](T627.md) | 2 | fixed | A handover on one host keeps the definition | `test_a_handover_on_one_host_passes_no_definition` in `tests/test_rescues.py` |
| [T642](T642.md) | 2 | fixed | A disk that returns after the others were restored stops all grants, and a maintenance then erases the lost guests | `RestoredBackups.OutrankADiskThatReturnsWithTheHistoryThatWasGivenUp` in `tools/sim/stories/restored_backups_test.cc` |
| [T647](T647.md) | 2 | fixed | After a restore of every disk, `tenure-ha` starts a guest that was stopped, from an old definition | `test_a_backups_guests_are_not_taken_for_lost`, `test_but_those_of_a_power_loss_are` in `tests/test_restored_backups.py` |
| [T660](T660.md) | 2 | fixed | An image's generations fall if only its alias was in the way | `test_its_generation_is_from_after_its_wait` in `tests/test_aliases.py` |
| [T668](T668.md) | 2 | fixed | In a cluster that was upgraded from 0.4.0, generations still fall after a restore of every disk | `test_a_daemon_that_takes_over_with_no_note_makes_one` in `tests/test_restored_backups.py` |
| [T669](T669.md) | 2 | fixed | One disk that is restored to a history that was given up stops all grants | `RestoredBackups.OutrankADiskThatReturnsWithTheHistoryThatWasGivenUp` in `tools/sim/stories/restored_backups_test.cc` |
| [T684](T684.md) | 2 | fixed | A guest that still waits for its image counts as started, and is never run | `test_a_command_takes_its_rescue_only_once_it_has_its_other_leases` in `tests/test_rescues.py` |
| [T721](T721.md) | 2 | fixed | After a majority is restored, a maintenance leaves the true wills on one disk | `RestoredWills.AreBroughtUpToDateByAMaintenance`, `RestoredWills.GetTheirReceiptsWhereverTheRunIsKilled`, `RestoredWills.SoAreCordonsAndEvents` in `tools/sim/stories/restored_wills_test.cc` |
| [T724](T724.md) | 2 | fixed | A host that leaves as restored disks return spares a newcomer its probation | `RestoreSigns.AreNotUndoneByAHostThatLeaves` in `tools/sim/stories/restore_signs_test.cc` |
| [T725](T725.md) | 2 | fixed | An image's generations can fall if a request with a name and an image waits for the name | `test_a_waiter_for_a_name_follows_the_images_last_holder` in `tests/test_relays.py`; `test_an_images_generation_is_from_after_its_alias_was_won` in `tests/test_aliases.py`; `PausedWinner.GetsAGenerationFromAfterItsPause` in `tools/sim/stories/paused_winners_test.cc` |
| [T783](T783.md) | 2 | fixed | After most disks are restored, a stopped guest is started if its host lacked the other disk | `RestoredWills.AreNotKeptIfAHostLackedTheDiskThatWasNotRestored`, `RestoredWills.ButAreIfThatDiskSawTheHostToItsEnd` in `tools/sim/stories/restored_wills_test.cc` |
| [T784](T784.md) | 2 | fixed | Forgotten guests come back from a disk that was left sealed | `RestoredWills.DoNotComeFromADiskThatWasLeftSealed` in `tools/sim/stories/restored_wills_test.cc` |
| [T788](T788.md) | 2 | fixed | A change of size erases a lost guest that a disk of another history hides | `RestoredWills.OfAHistoryThatWasGivenUpHideNoGuestFromAChangeOfSize` in `tools/sim/stories/restored_wills_test.cc` |
| [T800](T800.md) | 2 | fixed | A machine that has not heard of longer timers waits too little on disks from before them | `LongerTimers.AreAwaitedByAMachineThatWasOffSinceTheyWereSet`, `LongerTimers.KeepANewcomerFromGivingAVerdictByTheOldOnes`, `FenceLimits.AreLoweredWhileHostsRunAndForGood` in `tools/sim/stories/longer_timers_test.cc`; `test_a_new_machine_outlasts_longer_timers_that_the_disks_forget` in `tests/test_first_hosts.py` |
| [T801](T801.md) | 2 | fixed | A host of release 0.4 joins during the head start | `Levels.OfANewRevisionKeepOutHostsThatDoNotWait` in `tools/sim/stories/levels_test.cc` |
| [T843](T843.md) | 2 | fixed | After most disks are restored, a stopped guest is started if the other disk never saw its host | `RestoredWills.NorIfThatDiskNeverSawTheHost` in `tools/sim/stories/restored_wills_test.cc` |
| [T861](T861.md) | 2 | fixed | After a power loss and one restored disk, an old will replaces the true one | `FirstSweeps.AreAwaitedWhereOnlyAFarDiskHasTheWill` in `tools/sim/stories/first_sweeps_test.cc` |
| [T884](T884.md) | 2 | fixed | A rescued guest that fails with a volume mounted counts as started | `test_and_a_start_that_ends_so_has_failed` in `tests/test_ended_guests.py` |
| [T890](T890.md) | 2 | fixed | A lost guest that gets a snapshot while it is shut off comes back on the snapshot's base | `test_a_lost_guests_snapshots_stay_as_they_are` in `tests/test_rescues.py` |
| [T893](T893.md) | 2 | fixed | A `tenure run --definition` that is refused erases a lost guest | `Starts.OneWithNoRoomForItsDefinitionLeavesTheGuestLost` in `tools/sim/stories/starts_test.cc`; `test_a_user_who_may_not_define_a_guest_leaves_it_lost` in `tests/test_rescues.py` |
| [T903](T903.md) | 2 | fixed | An upgrade leaves `lvmlockd` on the old library | `test_an_upgrade_restarts_nothing_while_a_stop_waits` in `tests/test_shutdowns.py` |
| [T906](T906.md) | 2 | fixed | A mount on a cordoned host never gets its lease | `test_a_cordon_does_not_keep_a_mount_from_its_lease` in `tests/alone/test_shared_mounts.py` |
| [T940](T940.md) | 2 | fixed | A maintenance ignores the longer timers that its machine has noted | `LongerTimers.AreAwaitedByAMaintenanceIfTheyWereSetWhileHostsRan`, `LongerTimers.AreAwaitedByAMaintenanceIfAnEarlierOneSetThem` in `tools/sim/stories/longer_timers_test.cc` |
| [T963](T963.md) | 2 | fixed | A lost guest can get a snapshot between two failing rescues, and come back on its base | `test_a_lost_guest_gets_no_snapshot_between_two_rescues` in `tests/test_rescue_remainders.py` |
| [T1000](T1000.md) | 2 | fixed | A host that lacks a disk gives an old list, though a member has the true one | `FirstSweeps.ReachEveryMemberBeforeTheFinderOfANewerWillListsIt`, `FirstSweeps.ReachEveryMemberBeforeTheFinderOfANewerReceiptLeavesAGuestOut` in `tools/sim/stories/first_sweeps_test.cc` |
| [T1022](T1022.md) | 2 | fixed | A guest with a local backing file is restarted on another host's old copy of it | `test_a_guest_with_local_state_has_none` in `tests/test_libvirt_definitions.py` |
| [T1023](T1023.md) | 2 | fixed | Autostart boots a lost guest from an old definition, on the base of its snapshot | `test_it_does_not_start_on_the_base_of_its_snapshot`, `test_nor_on_any_other_image_until_it_is_forgotten` in `tests/test_libvirt_stale_starts.py` |
| [T1026](T1026.md) | 2 | fixed | A disk that the guest ejects stays in its definition | `test_a_disk_that_the_guest_ejects_leaves_it` in `tests/test_libvirt_definitions.py` |
| [T1060](T1060.md) | 2 | fixed | A program that connected to its storage before its first grant gets no drain | `test_even_if_it_connected_before_its_first_grant`, `test_but_not_if_it_is_the_server_or_another_process_has_connected` in `tests/test_uncovered_writers.py` |
| [T1081](T1081.md) | 2 | fixed | Autostart brings a lost guest back without a disk that it had | `test_but_not_without_one_of_them` in `tests/test_libvirt_stale_starts.py` |
| [T1104](T1104.md) | 2 | fixed | A host frees a LUN that has left the metadata, though its own active volume lies on it | `test_but_not_while_an_active_volume_lies_on_it` in `tests/test_lvm_luns.py` |
| [T1120](T1120.md) | 2 | fixed | With short timers, ballots pass over a disk that answers within a second | `ShortTimers.LeaveABallotReadingADiskThatTakesUnderASecond` in `tools/sim/stories/hasty_ballots_test.cc` |
| [V8](V8.md) | 2 | fixed | A volume of an iscsi-direct pool runs with no lease | `test_a_volume_that_qemu_reaches_by_iscsi_is_a_network_disk` in `tests/test_libvirt_guards.py`; `test_a_volume_of_an_iscsi_direct_pool_does_not_run_twice` in `tests/libvirt/iscsi_stories.py` |
| [V9](V9.md) | 2 | fixed | A migration that copies storage writes with no lease | `test_a_migration_copies_only_to_images_that_nobody_has` in `tests/test_libvirt_guards.py`; `test_a_copy_of_the_storage_does_not_write_over_an_image_that_is_in_use`, `test_a_guest_migrates_with_a_copy_to_a_lun_that_is_free` in `tests/libvirt/migration_stories.py` |
| [V10](V10.md) | 2 | fixed | A snapshot in a pause releases an overlay whose path is a link | `test_a_snapshot_releases_no_overlay` in `tests/test_libvirt_guards.py`; `test_a_paused_guest_keeps_the_lease_of_an_overlay_whose_path_is_a_link`, `test_such_a_guest_resumes_while_another_array_is_down` in `tests/libvirt/snapshot_stories.py` |
| [V11](V11.md) | 2 | fixed | A lease that is gained in a pause does not follow a migration | `test_a_lease_that_was_gained_in_a_pause_stops_a_migration` in `tests/test_libvirt_guards.py`; `test_a_guest_that_gained_a_lease_in_a_pause_migrates_only_after_a_resume` in `tests/libvirt/snapshot_stories.py` |
| [V13](V13.md) | 2 | fixed | A transient disk is opened for writing with no lease | `test_a_transient_disk_that_qemu_opens_for_writing_is_not_shared` in `tests/test_libvirt_guards.py`; `test_a_transient_disk_is_not_opened_for_writing_without_its_lease` in `tests/libvirt/image_stories.py` |
| [V14](V14.md) | 2 | fixed | A guest with ', & or < in its name is not seen | `test_a_guest_is_seen_whatever_its_name` in `tests/test_libvirt_guards.py`; `test_a_guest_starts_and_is_seen_whatever_its_name` in `tests/libvirt/start_stories.py` |
| [V15](V15.md) | 2 | fixed | `tenure run -- virsh start` drops its lease once the lock manager is on | `test_tenure_run_keeps_its_lease_for_its_guest_under_the_lock_manager_too` in `tests/test_libvirt_guards.py`; `test_tenure_run_keeps_its_lease_on_a_host_that_has_turned_on_the_lock_manager` in `tests/libvirt/adoption_stories.py` |
| [V20](V20.md) | 2 | fixed | libvirt's volume commands overwrite an image that is running elsewhere | `test_a_volume_in_use_is_not_rewritten`, `test_no_guest_starts_on_a_volume_while_it_is_rewritten` in `tests/test_libvirt_preload.py`; `test_a_volume_that_is_in_use_elsewhere_is_not_overwritten`, `test_a_guest_does_not_start_on_a_volume_that_is_being_uploaded` in `tests/libvirt/offline_stories.py` |
| [V21](V21.md) | 2 | fixed | A backing file that libvirt is not told of gets its lease late, or never | `test_nor_is_the_base_that_only_a_network_disks_header_names` in `tests/libvirt/unnamed_plug_stories.py`; `test_a_disk_whose_base_cannot_be_found_is_refused` in `tests/test_libvirt_overwrites.py` |
| [V24](V24.md) | 2 | fixed | `save`, `dump` and the pool commands overwrite an image that another guest writes | `test_neither_memory_nor_a_pool_goes_over_an_image_in_use`, `test_a_volume_group_is_not_deleted_whole` in `tests/test_libvirt_overwrites.py`; `test_no_command_overwrites_a_lun_that_another_guest_writes`, `test_a_pool_is_neither_built_on_a_lun_in_use_nor_deleted_from_it` in `tests/libvirt/overwrite_stories.py` |
| [V25](V25.md) | 2 | fixed | A libvirtd without the preloaded library is unguarded, and nothing says so | `test_doctor_objects_to_a_libvirtd_without_the_preload` in `tests/test_libvirt_guards.py`; `test_no_guest_starts_or_arrives_under_a_libvirtd_that_lacks_the_preload` in `tests/libvirt/overwrite_stories.py` |
| [V28](V28.md) | 2 | fixed | A LUN that a guest gets as a SCSI `<hostdev>` has no lease | `test_a_lun_is_not_passed_through_with_no_lease` in `tests/test_libvirt_overwrites.py`; `test_a_lun_is_no_hostdev` in `tests/libvirt/unnamed_plug_stories.py` |
| [V29](V29.md) | 2 | fixed | A qcow2 image's external data file gets no lease | `test_no_guest_starts_with_a_data_file_that_other_hosts_reach` in `tests/test_libvirt_data_files.py`; `test_nor_does_it_gain_one` in `tests/test_libvirt_data_files.py`; `test_an_image_in_use_is_not_written_as_a_data_file` in `tests/libvirt/overwrite_stories.py` |
| [V30](V30.md) | 2 | fixed | Some external data files are not noticed, and get no lease | `test_a_backup_does_not_overwrite_a_data_file_in_use` in `tests/test_libvirt_data_files.py`; `test_nor_does_it_truncate_an_image_in_use_as_a_data_file` in `tests/test_libvirt_writes.py`; `test_a_header_that_root_may_not_read_is_read_as_its_owner` in `tests/test_libvirt_data_files.py`; `test_a_header_that_cannot_be_read_is_refused` in `tests/test_libvirt_data_files.py`; `test_a_network_disks_header_is_read_by_qemu_img` in `tests/test_libvirt_data_files.py`; `test_a_guest_that_runs_with_a_data_file_is_not_called_protected` in `tests/test_libvirt_data_files.py`; `test_nor_by_a_backup_a_resize_or_a_network_disk` in `tests/libvirt/overwrite_stories.py` |
| [V31](V31.md) | 2 | fixed | An eject gives up the share of a LUN that a copy's target lies in | `test_an_eject_leaves_the_share_of_a_lun_that_a_copy_needs` in `tests/test_libvirt_lifetimes.py` |
| [V32](V32.md) | 2 | fixed | A program that libvirtd started goes on writing after its lease has gone | `test_an_image_stays_leased_for_a_helper_that_outlives_libvirtd` in `tests/test_libvirt_lifetimes.py` |
| [V35](V35.md) | 2 | fixed | A guest's NVRAM has no lease | `test_an_nvram_has_one_writer` in `tests/test_libvirt_devices.py`; `test_an_nvram_in_use_is_neither_reset_nor_removed` in `tests/test_libvirt_devices.py`; `test_an_nvram_stays_its_guests_through_a_pause_and_a_migration` in `tests/libvirt/device_stories.py` |
| [V36](V36.md) | 2 | fixed | A console's log can overwrite an image in use | `test_a_consoles_log_is_no_image_in_use` in `tests/test_libvirt_devices.py`; `test_a_console_is_not_logged_to_a_lun_in_use` in `tests/libvirt/device_stories.py` |
| [V37](V37.md) | 2 | fixed | Storage behind an adapter that is passed through has no lease | `test_a_device_that_can_have_no_lease_is_refused` in `tests/test_libvirt_devices.py` |
| [V42](V42.md) | 2 | fixed | An outdated definition lets a volume command overwrite another guest's image | `test_an_old_definition_does_not_vouch_for_a_volume_that_is_reused` in `tests/test_libvirt_overwrites.py`; `test_an_old_definition_lets_no_command_overwrite_an_image_with_no_identity` in `tests/libvirt/offline_stories.py` |
| [V43](V43.md) | 2 | fixed | An unplug releases the base that a plug is about to read | `test_an_unplug_leaves_the_share_of_a_base_that_a_plug_counts_on` in `tests/test_libvirt_lifetimes.py` |
| [V45](V45.md) | 2 | fixed | A migration copies a `<shareable/>` disk over an image in use | `test_a_migration_copies_onto_no_shareable_disk_that_other_hosts_reach` in `tests/test_libvirt_devices.py`; `test_a_migration_does_not_copy_a_shareable_disk_onto_a_lun_in_use` in `tests/libvirt/device_stories.py` |
| [V46](V46.md) | 2 | fixed | A VMDK's extent gets no lease | `test_a_vmdks_extent_is_a_data_file` in `tests/test_libvirt_data_files.py`; `test_an_image_in_use_is_not_written_as_a_vmdks_extent` in `tests/libvirt/device_stories.py` |
| [V50](V50.md) | 2 | fixed | A logical volume that is not active here counts as a local file | `test_a_volume_that_is_not_active_here_is_not_taken_for_a_local_file` in `tests/test_libvirt_overwrites.py` |
| [V51](V51.md) | 2 | fixed | `pool-start` mounts a LUN that a guest writes | `test_a_pool_does_not_mount_an_image_in_use` in `tests/test_libvirt_overwrites.py`; `test_a_pool_is_neither_built_on_a_lun_in_use_nor_deleted_from_it` in `tests/libvirt/overwrite_stories.py` |
| [V52](V52.md) | 2 | fixed | An extended partition is deleted with the logical ones that guests use | `AnExtendedPartitionStandsForItsWholeLun` in `src/images/storage_test.cc` |
| [V54](V54.md) | 2 | fixed | A qcow2 header on iSCSI is read under another initiator's name | `test_no_other_header_is_taken_for_the_one_that_qemu_reads` in `tests/test_libvirt_data_files.py` |
| [V55](V55.md) | 2 | fixed | A guest starts on a device that a pool has mounted | `test_no_guest_starts_on_a_device_that_a_pool_has_mounted` in `tests/alone/test_mounted_pools.py`; `test_no_pool_mounts_a_lun_that_a_guest_reads` in `tests/libvirt/overwrite_stories.py` |
| [V56](V56.md) | 2 | fixed | The deletion of a logical partition gives those in use other identities | `test_a_logical_partition_is_deleted_only_with_its_whole_lun_in_hand` in `tests/test_libvirt_overwrites.py` |
| [V57](V57.md) | 2 | fixed | The socket of a backup or a migration replaces an image in use | `test_the_socket_of_a_backup_or_a_migration_replaces_no_data` in `tests/test_libvirt_devices.py`; `test_no_socket_of_a_job_replaces_an_image_in_use` in `tests/libvirt/overwrite_stories.py` |
| [V58](V58.md) | 2 | fixed | `pool-start` mounts a LUN in use by its label, or beside a reader | `test_a_pool_names_its_devices_by_their_paths` in `tests/test_libvirt_overwrites.py`; `test_a_pool_does_not_mount_an_image_that_a_guest_reads` in `tests/test_libvirt_overwrites.py`; `test_no_pool_mounts_a_lun_that_a_guest_reads` in `tests/libvirt/overwrite_stories.py` |
| [V71](V71.md) | 2 | fixed | A log can empty an image that has no identity | `test_nor_does_a_log_empty_one` in `tests/test_libvirt_devices.py` |
| [V72](V72.md) | 2 | fixed | A pool whose device was already mounted keeps no lease | `test_nor_on_one_that_was_mounted_before_the_pool_started`, `test_a_pool_that_runs_without_its_lease_is_adopted` in `tests/alone/test_mounted_pools.py`; `test_a_pool_that_libvirtd_finds_mounted_is_adopted` in `tests/libvirt/overwrite_stories.py` |
| [V73](V73.md) | 2 | fixed | A pool on a drive that passes for local keeps no guest out | `test_no_guest_gets_a_local_drive_that_a_pool_has_mounted`, `test_no_pool_mounts_a_part_of_a_local_drive_that_a_guest_has`, `test_a_drive_that_may_be_shared_does_not_pass_for_local` in `tests/test_libvirt_mounted_devices.py` |
| [V74](V74.md) | 2 | fixed | A pool's mount writes a second device, which has no lease | `test_no_pool_mounts_a_file_system_that_has_a_second_device` in `tests/test_libvirt_overwrites.py` |
| [V75](V75.md) | 2 | fixed | A disk that comes as a descriptor is leased by its label | `test_a_device_that_can_have_no_lease_is_refused` in `tests/test_libvirt_devices.py` |
| [V77](V77.md) | 2 | fixed | A copy just after a paused arrival leaves a writer with only a share | `test_a_guest_that_has_just_arrived_gets_no_share_of_what_it_writes`, `test_no_guest_resumes_with_only_a_share_of_what_it_writes` in `tests/test_libvirt_changes.py` |
| [V82](V82.md) | 2 | fixed | A pool writes a drive with no identity that is in use by another path | `test_no_pool_writes_a_drive_that_a_guest_here_has_by_another_path`, `test_two_pools_on_one_file_system_keep_each_other_out_by_any_path` in `tests/test_libvirt_mounted_devices.py` |
| [V83](V83.md) | 2 | fixed | A guest gets the second device of a file system that is mounted | `test_no_guest_gets_the_second_device_of_a_file_system_here` in `tests/test_libvirt_mounted_devices.py`; `test_each_device_of_a_mounted_btrfs_is_adopted` in `tests/alone/test_mounted_pools.py` |
| [V86](V86.md) | 2 | no fix possible | A shared device that is mounted without asking is written before it has a lease | `test_a_mount_is_guarded_before_its_host_has_joined` in `tests/alone/test_shared_mounts.py` |
| [V87](V87.md) | 2 | fixed | A drive with no identity gets two leases by two paths on two hosts | `test_a_guest_elsewhere_is_kept_off_a_pools_drive_by_any_path` in `tests/test_libvirt_mounted_devices.py`; `test_no_guest_writes_a_drive_that_has_no_identity`, `test_the_map_names_a_drive_for_every_path_and_part` in `tests/test_images.py` |
| [V88](V88.md) | 2 | fixed | A pull writes a read-only disk under a share | `test_a_pull_is_only_for_a_disk_that_the_guest_writes` in `tests/test_libvirt_preload.py`; `test_nothing_is_pulled_into_a_read_only_disk` in `tests/libvirt/image_stories.py` |
| [W10](W10.md) | 2 | fixed | On NFS, a renamed disk is not noticed at the next request | `rename_on_nfs` in `tools/san/hidden_outages.py` |
| [W15](W15.md) | 2 | fixed | A host writes for ever to another LUN that has been given its disk's number | `MovedLuns.NoRenewalLandsOnTheOtherLun` in `tools/sim/stories/moved_luns_test.cc` |
| [W16](W16.md) | 2 | no fix possible | A write lands on another LUN that has just been given its disk's number | `MovedLuns.AWriteThatIsOnItsWayMissesTheOtherLun`, `MovedLuns.ARenewalMissesALunThatTookTheNumberDuringAStall` in `tools/sim/open_bugs/moved_luns_test.cc`; `MovedLuns.AClaimThatIsBegunASecondLaterMissesTheOtherLun`, `MovedLuns.SoDoesAReleaseAfter50Milliseconds`, `MovedLuns.SoDoesADrainCheck`, `MovedLuns.AHostThatHearsNoAnswerStillRenewsAndReleases` in `tools/sim/stories/moved_luns_test.cc`; `MovedLuns.ARepairStopsAfterTheWritesThatAreOnTheirWay`, `MovedLuns.SoDoesAFormat` in `tools/sim/stories/moved_new_luns_test.cc` |
| [W17](W17.md) | 2 | fixed | The drain check passes under the backlog of a host with long queues | `Drains.ACheckOutlastsTheBacklogOfAHostWithLongerQueues`, `Drains.SoItDoesIfTheyGrewAfterTheLastRenewal`, `Drains.SoItDoesIfTheRivalsDaemonHasRestarted`, `Drains.SoDoesTheCheckOfAMaintenance` in `tools/sim/stories/backlogs_test.cc` |
| [W20](W20.md) | 2 | no fix possible | A host has more writes in flight than the cluster's queue bound, and cannot know it | `HeldWrites.ACheckOutlastsABacklogOnConnectionsThatOnlyImagesUse` in `tools/sim/open_bugs/held_writes_test.cc`; `QueueBound.AHostThatExceedsItDoesNotJoin`, `QueueBound.AHostThatComesToExceedItKeepsItsLeasesAndGetsNoMore` in `tools/sim/stories/queue_bound_test.cc`; `HostQueuesTest.AWritableMountWithDataServersNeedsTheOperatorsWord` in `src/platform/disks/host_queues_test.cc`; `test_a_writable_network_disk_needs_the_operators_word_on_its_queue` in `tests/test_libvirt_guards.py`; `queues_of_images`, `network_disks_of_commands` in `tools/san/queues.py` |
| [W24](W24.md) | 2 | fixed | Lowering the NFS slots after mounting shortens the drain check, and not the queue | `HostQueuesTest.ATransportKeepsTheSlotsThatItWasMadeWith` in `src/platform/disks/host_queues_test.cc`; `nfs_with_default_slots` in `tools/san/queues.py` |
| [W25](W25.md) | 2 | fixed | An NFS 4.1 session is counted by a setting that Linux ignores for it | `HostQueuesTest.AnNfsServerCountsOnceForAllItsMounts` in `src/platform/disks/host_queues_test.cc`; `queues_of_images` in `tools/san/queues.py` |
| [W27](W27.md) | 2 | fixed | A drain check counts no queue of NBD, SMB or a container's NFS mount | `HostQueuesTest.AnNbdDeviceCountsWhileItIsConnectedAndWritable`, `HostQueuesTest.SmbCountsAsItsCreditsOnceAMountIsWritable`, `HostQueuesTest.AMountCountsInAnyNamespaceAndOnlyOnce`, `HostQueuesTest.AMountCountsThoughAnotherCoversIt`, `HostQueuesTest.ADiskOnNbdTellsOfThemToo` in `src/platform/disks/host_queues_test.cc`; `queues_beside_disks_on_nbd` in `tools/san/queues.py` |
| [W30](W30.md) | 2 | fixed | A record whose filter is full does not say how long its host's queues are | `Drains.SoItDoesIfTheHolderHasInheritedAFullFilter`, `Drains.AMaintenanceKeepsTheBoundWithTheDutyToDrain` in `tools/sim/stories/backlogs_test.cc` |
| [W31](W31.md) | 2 | fixed | A record that the disks have lost takes the length of its host's queues with it | `Drains.ACheckOutlastsTheBacklogOfAHostWhoseRecordIsLost`, `Drains.AMaintenanceKeepsTheBoundWithTheDutyToDrain` in `tools/sim/stories/backlogs_test.cc` |
| [X20](X20.md) | 2 | fixed | A host on young snapshots misses the first leave to pass over a far disk | `Laggards.AFirstLeaveHidesNoGrantOfAHostOnYoungSnapshots` in `tools/sim/stories/laggards_test.cc` |
| [X91](X91.md) | 2 | fixed | A silent rollback can go unseen for two renewals, and not one | `Pulses.ShowALostGrantWithinASecondInAnyPhase` in `tools/sim/stories/pulses_test.cc` |
| [Y1](Y1.md) | 2 | fixed | A lost request is given up late, so a very slow disk passes for down | `LatePosts.LetNoBlindHostClaimAnEpochAgain` in `tools/sim/stories/late_posts_test.cc` |
| [Z8](Z8.md) | 2 | fixed | A device that is quickly mounted again has no lease for 5 s | `test_a_quick_remount_does_not_wait_for_the_next_round` in `tests/alone/test_shared_mounts.py` |
| [Z10](Z10.md) | 2 | fixed | A witness's word runs out because the witness is behind | `SlowWitness.SpeaksForAHostThatRidesOutACut`, `SlowWitness.SpeaksForAHostThatHadADiskToSpare`, `SlowWitness.IsHeardThoughTheJudgeHasTheSlowDiskToo` in `tools/sim/stories/slow_witnesses_test.cc` |
| [Z11](Z11.md) | 2 | fixed | A restore is undone under a host whose wall clock was behind | `WrongWallClocks.LetNoUndoneRestoreBringBackAnHeir` in `tools/sim/stories/undone_restores_test.cc` |
| [A1](A1.md) | 3 | fixed | A reload reports success though it has not applied a setting | `test_a_reload_applies_each_setting_or_says_that_it_has_not` in `tests/test_config.py` |
| [A2](A2.md) | 3 | fixed | `tenure` dies of SIGPIPE halfway through its work | `test_commands_finish_their_work_and_give_their_status` in `tests/test_gone_readers.py` |
| [A100](A100.md) | 3 | fixed | `tenure run` never ends where /proc is not mounted | `test_a_file_has_its_identity_through_a_bind_mount` in `tests/test_claimed_images.py` |
| [A101](A101.md) | 3 | fixed | `who PATH` says that nobody has an image that is held | `test_a_name_that_drains_does_not_hide_its_images_holder` in `tests/test_image_paths.py` |
| [A106](A106.md) | 3 | fixed | Clients that may use their image are refused, with a false reason | `test_but_not_one_that_has_it_in_another_way`, `test_nor_one_whose_first_thread_has_ended` in `tests/test_claimed_images.py` |
| [A200](A200.md) | 3 | fixed | A reload with "-" for a dead disk passes its vetting, and kills the daemon | `test_a_reload_with_a_list_that_no_daemon_starts_with_is_refused` in `tests/test_reload_lists.py` |
| [A206](A206.md) | 3 | fixed | After a repair of the old disk, `disk add` no longer ends a replacement | `Plan.IsNotTakenToBeDoneOnceTheOldDiskIsRepaired` in `tools/sim/stories/replacement_plans_test.cc` |
| [A207](A207.md) | 3 | fixed | One upgraded host puts a vote in the headers, which keeps hosts of 0.5.0 out | `AfterAChange.NoVoteIsPutInAHeader` in `tools/sim/stories/after_changes_test.cc` |
| [A307](A307.md) | 3 | fixed | `tenure park` stops a guest that does not fit once its host has rebooted | `test_one_that_would_not_fit_after_a_reboot_is_left_running` in `tests/test_parking.py` |
| [A308](A308.md) | 3 | fixed | A drain counts a destination's guests that have no definition twice | `test_but_not_twice_if_linux_counts_it_already` in `tests/libvirt/drain_stories.py` |
| [A310](A310.md) | 3 | fixed | A disk that was plugged in for one run becomes a part of a host's definition | `test_a_disk_that_is_plugged_in_for_one_run_does_not_outdate_it` in `tests/libvirt/old_definition_stories.py` |
| [A312](A312.md) | 3 | open | A guest that ends as it arrives stays down if that host cannot start it | `test_one_that_its_destination_cannot_start_again_starts_elsewhere` in `tests/libvirt/drain_stories.py` |
| [A313](A313.md) | 3 | open | A drain to a host of 0.5.0 leaves the guest down if that libvirtd crashes at the switch | `test_a_destination_that_gives_no_mark_does_not_lose_it` in `tests/test_libvirt_marks.py` |
| [A403](A403.md) | 3 | fixed | A host disarms with a write in flight to a disk that has left | `Leavers.LetGoOfTheirWritesToDisksThatHaveLeft` in `tools/sim/stories/last_writes_of_leavers_test.cc` |
| [A405](A405.md) | 3 | open | One silent rollback can let a repair run beside another command on the disks | `HiddenTakers.KeepTheLeaseForARepair` in `tools/sim/open_bugs/hidden_takers_test.cc` |
| [A500](A500.md) | 3 | fixed | A parked guest is listed as lost after one other host reboots | `Parking.HostsWithSlowClocksNeverSeemToHaveJoinedSince` in `tools/sim/stories/parking_test.cc` |
| [A501](A501.md) | 3 | fixed | A host that lacks a disk gets no grant, for good, if a sweep's note reached only that disk | `SweepNotes.ReachAHostThatLacksTheOnlyDiskThatTookOne` in `tools/sim/stories/sweep_notes_test.cc` |
| [A601](A601.md) | 3 | open | If `tenure node` is killed while it waits, the manager does not start in that boot | `node_killed_as_it_waits` in `tools/qemu/nodes.py` |
| [A604](A604.md) | 3 | fixed | A cancelled thread leaks a grant, aborts the process, or breaks its `Client` | `ClientTest.ACancelledThreadGivesUpWhatItHasNotHeardOf`, `ClientTest.ACancelledThreadEndsOnlyAfterItsGuard` in `src/client/client_test.cc` |
| [A605](A605.md) | 3 | fixed | `Proxy::hold` ignores the generation that it presents, if its process once offered that lease | `test_a_process_takes_a_lease_back_from_the_one_that_took_its_offer` in `tests/test_proxies.py` |
| [A606](A606.md) | 3 | fixed | A `Proxy` call that has timed out takes effect later | `test_a_change_whose_sender_gave_up_before_its_turn_has_no_effect` in `tests/test_proxies.py` |
| [A609](A609.md) | 3 | fixed | With one array down, a host that has parked a guest cannot leave | `Parking.ItsHostCanLeaveWhileItsArrayIsDownAndTheNextStartWaitsForThat` in `tools/sim/stories/parking_test.cc` |
| [A610](A610.md) | 3 | fixed | A restart just after a handover loses the holder's process ID | `Restart.JustAfterAHandoverKeepsTheHoldersProcess` in `tools/sim/stories/restarts_test.cc` |
| [A611](A611.md) | 3 | open | A host that is down cannot be cordoned after a maintenance, or once its ID has been taken | `AbsentHosts.CanBeCordonedAfterAMaintenance` in `tools/sim/open_bugs/after_maintenance_test.cc` |
| [A613](A613.md) | 3 | fixed | A crash of the daemon makes `AsyncClient` forget a cancel | `Unanswered.KeepsACancelForAsLongAsItsRequest` in `src/client/unanswered_test.cc` |
| [A614](A614.md) | 3 | open | Two bad sectors of a free host ID stop every grant | `BadRecords.OfAFreeIdHoldUpNoAcquireBesideABadDoor` in `tools/sim/open_bugs/bad_records_test.cc` |
| [A635](A635.md) | 3 | fixed | A rescued guest that is answered just after its death stays down | `test_so_is_one_whose_answer_is_ready_between_its_death_and_its_release`, `test_a_guest_that_dies_before_it_hears_of_its_grant_is_tried_elsewhere` in `tests/test_ha.py` |
| [C1](C1.md) | 3 | fixed | While a disk is down, one bad record of an ID that has no verdict holds up every acquire | `BadRecords.OfAHostThatHasJustDiedHoldUpNoAcquire`, `BadRecordsOfTheDead.DelayNoFailoverAndHoldUpNoUnmappedLease`, `BadRecordsOfTheDead.HideNoLastGrant` in `tools/sim/stories/dead_records_test.cc`; `BadRecords.OfAnIdThatNobodyWonHoldUpNoAcquire` in `tools/sim/stories/unwon_records_test.cc` |
| [D11](D11.md) | 3 | fixed | Any local user can stall the daemon with Unix sockets, or forge a holder's | `test_a_strangers_socket_name_does_not_pass_for_a_holders_old_socket` in `tests/test_strangers.py` |
| [D12](D12.md) | 3 | fixed | Requests that wait for the disks have no limit | `test_requests_that_wait_for_the_disks_count_against_their_user` in `tests/test_floods.py` |
| [D13](D13.md) | 3 | fixed | A status that repeats a shared name stalls the loop | `test_a_status_may_not_repeat_a_name_and_the_clients_merge_repeats` in `tests/test_floods.py` |
| [D14](D14.md) | 3 | fixed | Any local user can keep every ended holder's lease | `test_a_strangers_half_closed_socket_holds_up_no_lease` in `tests/test_strangers.py`; `test_a_stranger_that_is_busy_in_the_kernel_holds_up_no_lease` in `tests/alone/test_busy_stranger.py` |
| [D15](D15.md) | 3 | fixed | A reload kills the daemon if `--events` cannot be opened | `test_a_reload_outlasts_the_reader_of_the_events`, `test_a_reload_is_refused_once_the_sockets_folder_has_gone` in `tests/test_reload_hazards.py` |
| [D16](D16.md) | 3 | fixed | A cancelled acquire keeps its lease if the client then closes | `test_a_cancelled_acquire_leaves_nothing_held_though_its_client_closes_at_once` in `tests/test_given_up_calls.py` |
| [D17](D17.md) | 3 | fixed | A cancelled release may never be sent | `test_a_cancelled_release_takes_effect_though_the_daemon_was_reloaded_long_ago`, `test_a_cancelled_release_takes_effect_though_it_is_larger_than_the_socket`, `test_a_cancelled_release_takes_effect_though_no_daemon_runs` in `tests/test_given_up_calls.py` |
| [D18](D18.md) | 3 | fixed | A holder that has dropped root is cut off by a reload | `test_a_holder_that_has_dropped_root_outlasts_restarts`, `test_a_holders_door_lets_no_other_process_in` in `tests/test_dropped_root.py` |
| [D19](D19.md) | 3 | fixed | Closing a client does not close its offers if it has started a program | `test_closing_a_client_closes_its_offers_though_it_has_started_a_program` in `tests/test_given_up_calls.py` |
| [D20](D20.md) | 3 | fixed | No notice of a loss while NTP slews the clock | `test_notice_of_a_loss_comes_in_time_while_ntp_slews_the_clock` in `tests/test_slewed_clock.py` |
| [D21](D21.md) | 3 | fixed | `fork` in a program with threads | `test_a_forked_child_can_connect_while_another_thread_does`, `test_a_cancel_in_one_process_leaves_the_others_waits_asleep` in `tests/test_forks_and_threads.py` |
| [D22](D22.md) | 3 | fixed | `tenure_cancel` aborts a thread that is being cancelled | `test_tenure_cancel_is_no_point_of_thread_cancellation` in `tests/test_forks_and_threads.py` |
| [D23](D23.md) | 3 | fixed | A wide mark gets other users' processes killed | `test_a_false_mark_gets_nobody_elses_process_killed` in `tests/test_false_marks.py` |
| [D24](D24.md) | 3 | fixed | A flood of connections shuts root out | `test_a_full_backlog_does_not_shut_root_out` in `tests/test_floods.py` |
| [D25](D25.md) | 3 | fixed | Three smaller holes in the guards | `test_a_third_user_cannot_take_a_share_that_two_offer`, `test_another_host_lets_only_the_two_that_offer_a_share_take_it`, `test_a_third_user_that_offers_a_share_is_told_and_can_take_it_back`, `test_only_its_user_takes_the_offer_of_a_share`, `test_a_user_cannot_present_a_share_that_is_not_on_offer`, `test_a_restart_gives_a_user_no_more_places` in `tests/test_floods.py`; `test_a_reload_takes_the_socket_from_a_group_that_is_no_longer_named` in `tests/test_reload_hazards.py` |
| [D27](D27.md) | 3 | fixed | Two classes are named `tenure::Channel` | `test_no_two_headers_define_the_same_class` in `tests/test_architecture.py` |
| [D31](D31.md) | 3 | no fix possible | A stalled device of no known array keeps a failed holder's lease | `test_a_stalled_device_holds_up_no_killed_holder_that_wrote_nothing` in `tests/alone/test_unrelated_stalls.py`; `test_unless_it_is_known_to_be_local` in `tests/alone/test_unrelated_stalls.py` |
| [D33](D33.md) | 3 | no fix possible | A local user can still delay the leases of ended holders | `test_a_strangers_closed_socket_holds_up_no_lease`, `test_a_socket_that_was_closed_before_the_grant_holds_up_no_lease`, `test_nor_after_a_reload`, `test_nor_if_it_has_taken_anothers_place`, `test_but_it_holds_up_one_that_is_older`, `test_nor_does_one_that_had_no_room_for_its_date`, `test_one_that_is_connected_again_after_the_grant_loses_its_date` in `tests/alone/test_busy_stranger.py`; `test_nor_does_roots_if_it_was_closed_before_the_grant` in `tests/alone/test_named_images.py`; `open_volume` in `tools/san/open_images.py`; `sockets_before_the_first_daemon` in `tools/san/closed_sockets.py` |
| [D35](D35.md) | 3 | fixed | A process that drops root cannot take back its own offer | `test_a_process_that_drops_root_takes_back_the_offer_that_it_made_before` in `tests/test_dropped_root.py` |
| [D44](D44.md) | 3 | fixed | A share stays held for a client that has given up everything | `test_the_end_of_a_share_leaves_the_one_that_is_on_its_way` in `tests/test_crossed_shares.py`; `AsyncClientTest.SaysWhichShareItEnds` in `src/client/async_client_test.cc` |
| [D45](D45.md) | 3 | fixed | A proxy's hold that fails across a restart keeps what it took | `test_a_hold_that_fails_across_a_restart_takes_nothing` in `tests/test_libvirt_library.py` |
| [D46](D46.md) | 3 | fixed | A process cannot present its only lease once it has released it | `test_a_process_may_present_its_only_lease_once_it_has_released_it` in `tests/test_libvirt_library.py` |
| [D50](D50.md) | 3 | fixed | A restored guest's leases show as `ending` while it runs | `test_a_wait_for_an_earlier_guest_is_not_shown_as_its_successors` in `tests/alone/test_unsent_bytes.py` |
| [E3](E3.md) | 3 | fixed | A request outlasts its wait while its claim is stuck in the kernel | `Writes.OfAClaimThatAreStuckInTheKernelHoldUpNoRefusal` in `tools/sim/stories/writes_test.cc` |
| [F201](F201.md) | 3 | open | One silent rollback gives a host ID to two hosts | `JoinerRollbacks.GiveNoIdToTwoHosts` in `tools/sim/open_bugs/joiner_rollbacks_test.cc` |
| [F300](F300.md) | 3 | fixed | Status shows a held lease as free, if its area is lost from the disks that the reader has | `OldArea.ShowsNoHeldLeaseAsFree` in `tools/sim/stories/one_array_down_test.cc` |
| [F400](F400.md) | 3 | fixed | A daemon crashes as it resumes, if a disk has just left | `Seeds.Resizing` in `tools/sim/CMakeLists.txt` |
| [F800](F800.md) | 3 | fixed | A daemon hangs in a read while a disk is replaced | `test_a_read_does_not_spin_once_a_disk_that_answered_stops_counting` in `tests/test_past_seeds.py` |
| [F902](F902.md) | 3 | fixed | `tenure disk replace` with a clone of the old disk succeeds, and changes nothing | `Replacing.ACloneOfTheOldDiskIsRefused` in `tools/sim/stories/replacing_test.cc` |
| [F903](F903.md) | 3 | fixed | `tenure disk add` of two disks succeeds after it has added two others | `Resizing.SucceedsOnlyForTheDisksThatWereAskedFor` in `tools/sim/stories/resizing_test.cc` |
| [F904](F904.md) | 3 | fixed | A maintenance erases the addresses of disks that have moved | `Addresses.OutlastAMaintenance`, `Addresses.LeadToNoDiskFromBeforeAMaintenance` in `tools/sim/stories/replacement_plans_test.cc` |
| [F907](F907.md) | 3 | fixed | A certain fence is refused for a node that died with its lease | `CertainFences.KnowTheHolderThoughItsClockHasBeenSetForward` in `tools/sim/stories/certain_fences_test.cc` |
| [G3](G3.md) | 3 | fixed | A status says `healthy` while its own check of the sectors is failing | `test_the_first_status_shows_an_unreadable_sector_on_a_slow_disk` in `tests/test_disk_health.py` |
| [G6f](G6f.md) | 3 | fixed | One stalled device keeps every failed holder's lease on its host | `test_a_stalled_array_holds_up_only_the_leases_that_name_it`, `test_a_stalled_array_holds_up_no_guest_of_another_even_after_a_restart`, `test_a_stalled_device_holds_up_no_holder_that_wrote_elsewhere`, `test_a_stalled_file_system_of_the_hosts_holds_up_no_killed_holder` in `tests/alone/test_unrelated_stalls.py`; `DisksBeside.AreKnownOnlyIfEveryPathSharesASessionWithOne` in `src/daemon/holders/device_arrays_test.cc` |
| [G6j](G6j.md) | 3 | fixed | Any local user can copy a holder's mark, and keep its lease | `test_a_copied_mark_keeps_no_dead_holders_lease` in `tests/test_false_marks.py`; `test_a_copied_mark_counts_for_nothing_after_a_restart_either` in `tests/test_fork_record.py` |
| [G8](G8.md) | 3 | fixed | Status calls a disk unreachable for a request that the host itself aborted | `Health.ADiskIsNotUnreachableForWhatThisHostAborted` in `tools/sim/stories/health_test.cc` |
| [H7](H7.md) | 3 | fixed | A host with no watchdog can put back the header from before a maintenance | `LateHeader.DoesNotUndoAMaintenance`, `LateHeader.LeavesDisksThatMaintenanceCanMend` in `tools/sim/stories/late_header_test.cc` |
| [H31](H31.md) | 3 | fixed | After a dispute, a claim that awaits a drain spins for ever | `RepeatedEpochs.LeaveADrainThatIsAwaitedWithoutSpinning` in `tools/sim/stories/repeated_epochs_test.cc` |
| [H34](H34.md) | 3 | fixed | A blind claimant's last record lands after its verdict, and opens a dispute | `LateRecords.HoldUpNoGrantForALaterDaemon` in `tools/sim/stories/late_records_test.cc` |
| [H35](H35.md) | 3 | fixed | A dispute opens while the only array that shows a blind claimant's successor is down | `StrandedRecords.HoldUpNoGrantWhileAnotherArrayIsDown` in `tools/sim/stories/rolling_arrays_test.cc` |
| [H39](H39.md) | 3 | fixed | A host that asks for one ID does not get it back while two of five disks are lost | `BadSlots.KeepNoHostFromItsIdWhileTwoOfFiveDisksAreLost`, `BadSlots.LetLeasesMoveWithinAMinuteWhileADiskIsLost` in `tools/sim/stories/bad_slots_test.cc` |
| [H52](H52.md) | 3 | fixed | A blind claimant's late record opens a dispute if its judge stops before the drain | `LateRecords.HoldUpNoGrantIfTheJudgeStopsBeforeTheDrain` in `tools/sim/stories/late_records_test.cc` |
| [H54](H54.md) | 3 | fixed | A dispute opens if no disk that answers shows that a blind claimant has ended | `RollingArrays.HoldUpNoGrantAfterManyBlindClaims` in `tools/sim/stories/rolling_arrays_test.cc` |
| [I2](I2.md) | 3 | fixed | Status cannot list the leases of a stray record | `StraysInStatus.ShowTheirLeasesIfTheyRun`, `StraysInStatus.AreOutOfTheWayOnceAHostHasOutwaitedThem`, `StraysInStatus.StayInTheWayUntilEveryDiskHasDrained` in `tools/sim/stories/strays_in_status_test.cc` |
| [I50](I50.md) | 3 | fixed | A lease that was granted before a restored disk's sweep is listed as lost again | `LostLeases.AGrantWaitsForTheSweepSoThatItsHostMayDie`, `LostLeases.AHostThatBootsWithAPathDownWaitsNoFenceTimeToReadWills` in `tools/sim/stories/lost_leases_test.cc` |
| [I51](I51.md) | 3 | fixed | Rescues of one lease that queue on a host each wait 12 s past their deadline | `Rescues.ThoseThatQueueDoNotEachWaitForTheListInTurn` in `tools/sim/stories/rescues_test.cc` |
| [J5](J5.md) | 3 | fixed | A host that has waited for its ID leaps to the wall clock in a running cluster | `WallClocks.MoveNothingAfterALongWaitForAnId` in `tools/sim/stories/wall_clocks_test.cc` |
| [J6](J6.md) | 3 | fixed | An upgrade that is interrupted loses its queue bound | `Upgrade.KeepsTheQueueBoundThatAnInterruptedRunChose` in `tools/sim/stories/upgrade_test.cc` |
| [J7](J7.md) | 3 | fixed | After the only disk is restored, an unseen host's ID can be taken without a drain check | `RestoredOnlyDisk.AnUnseenHostsIdIsTakenOnlyOnceItsWritesHaveEnded` in `tools/sim/stories/restored_together_test.cc` |
| [J8](J8.md) | 3 | fixed | Hosts do not put back a protective MBR that `wipefs` has erased | `test_a_signature_that_is_wiped_comes_back` in `tests/test_new_disks.py` |
| [K11](K11.md) | 3 | fixed | Status and the doctor call the cluster healthy while a peer lacks an array | `test_health_names_a_host_that_has_lost_its_path_to_an_array`, `test_health_names_a_host_whose_writes_an_array_refuses` in `tests/test_cluster_health.py` |
| [K12](K12.md) | 3 | fixed | With every host off, status from the disks calls them live and the cluster healthy | `test_with_every_host_off_the_disks_show_no_age` in `tests/test_cluster_health.py` |
| [K13](K13.md) | 3 | fixed | A holder that has been dead for 25 s is described exactly as a live one | `test_every_answer_says_that_a_holder_is_silent`, `test_who_tells_a_dead_hosts_draining_lease_from_a_held_and_a_free_one` in `tests/test_cluster_health.py`; `SilentHolders.AreToldFromThoseWhosePulsesNobodyHereHasRead`, `SilentHolders.LoseTheirLeasesWhenTheRefusalSaid`, `UnseenHolders.KeepANameFromBeingShownAsFree` in `tools/sim/stories/silent_holders_test.cc` |
| [K14](K14.md) | 3 | fixed | A killed QEMU is logged like one that powered off, and a refusal begins with a false reason | `test_the_log_says_how_a_guest_ended`, `test_a_refused_start_begins_with_its_reason` in `tests/test_libvirt_own_lease.py` |
| [K15](K15.md) | 3 | fixed | Settings as people type them are taken to mean something else | `Config.ASocketThatIsAddedAtTheEndIsNotTakenForTheWatchdogs`, `Config.AFolderInTheMapCoversAllThatIsInIt`, `Config.AMistypedListOrPathIsRefusedWithItsLine` in `src/config/config_test.cc` |
| [K16](K16.md) | 3 | fixed | The manual gives results of old commits as if they still held | `test_the_manual_gives_no_result_of_an_old_commit` in `tests/test_docs.py` |
| [K23](K23.md) | 3 | fixed | An NBD server's largest request is ignored, and `tenure run` gets stopped siblings killed | `test_a_server_that_takes_only_small_requests_will_do` in `tests/test_shared_arrays.py`; `test_a_stopped_sibling_is_not_hung_up_on` in `tests/test_run_endings.py` |
| [K104](K104.md) | 3 | fixed | A guest that stops while libvirtd hangs is restarted as lost | `test_nor_one_that_stops_while_libvirtd_hangs_until_it_runs_again` in `tests/libvirt/comeback_stories.py` |
| [K115](K115.md) | 3 | fixed | A revert can fail after its guest has been killed, and two other late refusals | `test_so_is_one_to_a_base_that_another_guest_reads`, `test_or_another_host_unless_the_base_gets_a_new_overlay`, `test_a_tpm_is_set_up_under_its_guests_lease_throughout` in `tests/test_libvirt_writes.py`; `test_a_libvirtd_that_lacks_the_preloaded_library_waits_for_the_mark`, `test_an_unguarded_libvirtd_waits_for_as_long_as_the_disks_stall` in `tests/test_libvirt_definitions.py` |
| [K117](K117.md) | 3 | fixed | A host's leap to its wall clock makes one that has just joined look silent | `LateLeaps.MakeNoRunningHostLookSilent`, `LateLeaps.NorInStatusFromTheDisks` in `tools/sim/stories/late_leaps_test.cc` |
| [K301](K301.md) | 3 | fixed | `who_holds` with an empty name crashes the daemon | `test_a_status_with_an_empty_name_beside_an_image_is_refused` in `tests/test_user_limits.py`; `test_no_sequence_of_requests_harms_roots_leases_or_leaks_one` in `tests/test_request_sequences.py` |
| [K302](K302.md) | 3 | fixed | A client that keeps crashing the daemon gets the host reset | `SpentRings.OutlastAClientThatCrashesEveryDaemonInMidPulse` in `tools/sim/stories/spent_rings_test.cc`; `test_a_daemon_that_is_short_of_slots_serves_no_client_until_it_has_drained` in `tests/test_crash_loops.py` |
| [K303](K303.md) | 3 | fixed | A take-back runs as root, so a user takes root's offered image | `test_a_take_back_gives_no_right_to_anothers_offer` in `tests/test_bundles.py` |
| [K304](K304.md) | 3 | fixed | A user fills the host's will, so root can define no guest | `test_users_leave_root_room_for_definitions` in `tests/test_user_limits.py` |
| [K305](K305.md) | 3 | fixed | A user with 1,000 leases fills the host, so root is refused free ones | `test_released_handovers_count_against_users_until_their_entries_go` in `tests/test_user_limits.py`; `FullHosts.WaitForTheEntryOfAReleasedHandoverToGo` in `tools/sim/stories/full_hosts_test.cc` |
| [K306](K306.md) | 3 | fixed | A user's long image locations take 850 MiB of the daemon's memory | `test_long_fields_are_not_kept` in `tests/test_user_limits.py` |
| [K307](K307.md) | 3 | fixed | A user's 32 statuses take 1.1 GiB | `test_many_statuses_at_once_take_little_more_memory_than_one` in `tests/test_user_limits.py` |
| [K357](K357.md) | 3 | fixed | Three power cuts give up every guest of a small cluster | `Fleet.TenPowerCutsAreForgivenThoughAHostHasNoGuest` in `src/ha/fleet_test.cc` |
| [K358](K358.md) | 3 | fixed | A `tenure-ha` that hangs keeps a guest off, and unlisted | `test_the_rescue_of_a_service_that_hangs_is_given_back` in `tests/test_rescues.py` |
| [K359](K359.md) | 3 | fixed | After `disk gone`, `tenure-ha` waits for that array for good | `View.NoHostLacksAnArrayThatWasDeclaredGone` in `src/ha/fleet_test.cc` |
| [K360](K360.md) | 3 | fixed | A guest whose destination dies in post-copy has no definition | `test_it_is_published_while_memory_still_arrives` in `tests/test_libvirt_definitions.py` |
| [K362](K362.md) | 3 | fixed | A reload restarts the 10 minutes that forgive a guest's deaths | `Starts.DeathsAreForgivenAfterTenMinutesThoughTheDaemonRestarts` in `tools/sim/stories/starts_test.cc` |
| [K363](K363.md) | 3 | fixed | On three hosts, a guest that kills hosts is not given up, or its neighbour is | `Fleet.OfThreeHostsThatBootAgainAGuestKillsThreeAndItsNeighboursRun` in `src/ha/fleet_test.cc` |
| [K364](K364.md) | 3 | fixed | `tenure-ha` sees no room on a host whose memory is in huge pages | `test_free_huge_pages_are_room` in `tests/test_ha_room.py` |
| [K401](K401.md) | 3 | fixed | One `tenure fence` resets a second, healthy boot, or another host | `test_a_command_that_is_sent_again_is_not_run`, `test_a_command_that_no_daemon_has_heard_is_run` in `tests/test_commands_run_once.py` |
| [K402](K402.md) | 3 | fixed | With numeric host names, a fence of a dead host resets a healthy one | `OrderOutcomes.ADeadHostsNameIsNotTakenForAnId` in `tools/sim/stories/order_outcomes_test.cc` |
| [K403](K403.md) | 3 | fixed | `fence` says that a host has been reset, though it runs on | `OrderOutcomes.AHostThatObeysCannotLeave`, `OrderOutcomes.AHostThatLeavesFirstIsNotCalledReset` in `tools/sim/stories/order_outcomes_test.cc`; `Feeder.CannotBeDisarmedOnceItIsHastened` in `src/watchdog/feeder/feeder_test.cc` |
| [K404](K404.md) | 3 | fixed | `fence` says that a host keeps its leases, though it has reset it | `OrderOutcomes.AreNotGuessedByAHostThatIsCutOff`, `OrderOutcomes.AreTrueHoweverLateTheHostsAnswerLands` in `tools/sim/stories/order_outcomes_test.cc` |
| [K405](K405.md) | 3 | fixed | An order that has lapsed is obeyed | `OrderOutcomes.AFeederThatHangsDoesNotObeyLater` in `tools/sim/stories/order_outcomes_test.cc` |
| [K406](K406.md) | 3 | fixed | `can-stop` says yes beside a slow array, and every host is reset | `DiskLoss.IsNotHarmlessBesideADiskThatIsTooSlowForTheTimers` in `src/cli/status/status_view_test.cc` |
| [K407](K407.md) | 3 | fixed | With five disks, `can-stop` says yes though a host loses its majority | `DiskLoss.AddsWhatAHostLacksToTheDisksThatCannotVote` in `src/cli/status/status_view_test.cc` |
| [K408](K408.md) | 3 | fixed | Every plain maintenance clears `--allow-no-wwid` | `test_a_maintenance_keeps_what_was_said_of_wwids` in `tests/test_restored_backups.py` |
| [K409](K409.md) | 3 | fixed | An interrupted maintenance undoes `timers set` and `disk gone` | `InterruptedMaintenance.KeepsTheTimersThatWereSet`, `InterruptedMaintenance.KeepsAnArrayGone`, `InterruptedMaintenance.KeepsTheSizeOfTheWills` in `tools/sim/stories/interrupted_maintenance_test.cc` |
| [K410](K410.md) | 3 | fixed | An `uncordon` is done twice across a restart, and undoes a later `cordon` | `test_a_command_that_is_sent_again_is_not_run`, `test_a_command_that_no_daemon_has_heard_is_run` in `tests/test_commands_run_once.py` |
| [K411](K411.md) | 3 | fixed | `timers set` and `lost --forget` are done twice across a restart | `test_a_command_that_is_sent_again_is_not_run`, `test_a_command_that_no_daemon_has_heard_is_run` in `tests/test_commands_run_once.py` |
| [K412](K412.md) | 3 | fixed | A `timers set` that succeeded is undone by an older one that did not | `KeptMargins.AreNotUndoneByAnOlderCommandThatReachedAMinority` in `tools/sim/stories/kept_margins_test.cc` |
| [K413](K413.md) | 3 | fixed | A reboot hangs once `tenure-ha` has started a guest that is not libvirt's | `test_only_a_shutdown_ends_the_guests_that_tenure_ha_started_here`, `test_one_that_does_not_end_is_killed` in `tests/test_shutdowns.py` |
| [K414](K414.md) | 3 | fixed | With over 30 leases in the cluster, a shutdown never unmounts what keeps a lease | `test_a_shutdown_finds_a_mount_among_many_leases` in `tests/test_shutdowns.py` |
| [K415](K415.md) | 3 | fixed | A holder that reads promptly is cut off as slow, and can never release | `test_long_statuses_do_not_get_a_holder_disconnected` in `tests/test_user_limits.py` |
| [K416](K416.md) | 3 | fixed | A guest that arrived or started paused is booted after its host dies | `test_a_guest_that_came_paused_has_none_until_it_runs` in `tests/test_libvirt_definitions.py` |
| [K418](K418.md) | 3 | fixed | `tenure-ha` starts a guest on a host that has filled up meanwhile | `Fleet.AHostThatFillsUpAfterItsClaimsStartsNoMoreThanFit` in `src/ha/fleet_test.cc` |
| [K419](K419.md) | 3 | fixed | A rescue is released when its own host claims it | `Starts.ARescuePassesToItsTakerWhateverDisksThatNames`, `Starts.ATakerWaitsUnderTheRescueUntilItsFurtherDisksHaveDrained` in `tools/sim/stories/starts_test.cc` |
| [K420](K420.md) | 3 | fixed | A restart of the daemon drops a rescue | `test_a_restart_keeps_a_rescue_while_its_rescuer_lives` in `tests/test_rescues.py` |
| [K421](K421.md) | 3 | fixed | A cordoned host is granted alone a lease that it was sharing | `Cordons.RefuseAWriterOfWhatTheHostSharesButNoFurtherReader` in `tools/sim/stories/cordons_test.cc` |
| [K422](K422.md) | 3 | fixed | A waiter makes a handover fail, and takes the image | `test_a_waiter_for_the_whole_does_not_stop_a_parts_handover`, `test_nor_a_take_back_on_another_host`, `test_a_presenter_of_a_share_overtakes_only_for_its_givers_image` in `tests/test_bundles.py` |
| [K423](K423.md) | 3 | fixed | A call waits for itself, past its deadline | `test_a_call_does_not_wait_for_itself` in `tests/test_bundles.py` |
| [K424](K424.md) | 3 | fixed | Waiting requests use up a host's room, so free leases are refused | `FullHosts.GiveUpPlacesInLineForFreeLeases` in `tools/sim/stories/full_hosts_test.cc` |
| [K425](K425.md) | 3 | fixed | Root wins a share that was never offered | `OwnShares.ArePresentedOnlyOnceTheyAreOffered` in `tools/sim/stories/own_shares_test.cc` |
| [K426](K426.md) | 3 | fixed | A user cannot wait for its own share's offer | `test_a_user_may_wait_for_its_own_share_to_be_offered` in `tests/test_user_limits.py` |
| [K427](K427.md) | 3 | fixed | On a coarse watchdog, the reset can come 12 s before the expiry, with no notice | `KeptMargins.ACoarseChipResetsNoHostBeforeItsExpiry` in `tools/sim/stories/kept_margins_test.cc` |
| [K428](K428.md) | 3 | fixed | A refusal names the wrong holder | `DisputedDisks.TheEntryNamesNoHolderWhoseWritesHaveEnded` in `tools/sim/stories/disputed_disks_test.cc` |
| [K429](K429.md) | 3 | fixed | The guard on services misses commands behind some wrappers | `test_a_command_that_only_asks_a_service_is_refused` in `tests/test_run_endings.py` |
| [K430](K430.md) | 3 | fixed | A death can fall between two scrapes, and raise no alert | `test_a_death_is_still_named_once_its_id_is_used_again` in `tests/test_death_metrics.py` |
| [K431](K431.md) | 3 | fixed | After most disks are restored to before their repairs, a maintenance's advice goes in a circle | `RestoredBackups.AreTakenThoughMostAreFromBeforeTheirRepairs`, `RestoredBackups.AreToldFromRetiredLunsByTheirWwids` in `tools/sim/stories/restored_backups_test.cc` |
| [K432](K432.md) | 3 | fixed | A list of disks with an invisible character is accepted | `Config.RefusesAPathWithACharacterThatCannotBeSeen` in `src/config/config_test.cc` |
| [K433](K433.md) | 3 | fixed | Numbers are misread, a long question gets no reply, an upgrade can hang, and two WWIDs are missed | `test_a_flag_that_is_false_is_off_and_numbers_are_decimal` in `tests/test_misread_words.py`; `test_a_question_with_many_names_gets_an_answer` in `tests/test_serve.py`; `test_an_upgrade_restarts_nothing_while_a_stop_waits` in `tests/test_shutdowns.py`; `Designators.EveryKindTellsALunFromItsNeighbour` in `src/platform/disks/designators_test.cc` |
| [K611](K611.md) | 3 | fixed | Power cuts count against a guest that autostart brings back | `Starts.OneWithNoRescuerTellsAPowerCutFromTheDeathOfItsHost` in `tools/sim/stories/starts_test.cc` |
| [K612](K612.md) | 3 | fixed | After a power cut, lesser guests take the room of those whose host stays down | `Fleet.AfterAPowerLossImportantGuestsOfAHostThatStaysDownGetRoomFirst`, `Fleet.RoomIsKeptForAHostWhoseVerdictComesAMomentLater` in `src/ha/fleet_test.cc` |
| [K613](K613.md) | 3 | fixed | A guest that only its own host can start waits 17 minutes after that host is back | `Fleet.TheOnlyHostThatCanStartAGuestTriesAsSoonAsItBoots`, `Fleet.AHostThatHasNeverFailedAtAGuestGetsItsTurnWithinOnePause` in `src/ha/fleet_test.cc` |
| [K614](K614.md) | 3 | fixed | Under libvirt 9.0, a host-model guest never comes back on an older processor | `test_a_guest_has_the_processor_that_was_asked_for` in `tests/test_libvirt_definitions.py`; `test_a_host_model_guest_comes_back_on_an_older_processor` in `tests/libvirt/comeback_stories.py` |
| [K615](K615.md) | 3 | fixed | `--memory 4096` means bytes, and `--memory 4 GiB` takes a lease named `GiB` | `test_a_mistyped_option_or_size_is_refused_by_name` in `tests/test_misread_words.py` |
| [K616](K616.md) | 3 | fixed | A pasted long dash turns an option into a lease | `test_a_mistyped_option_or_size_is_refused_by_name` in `tests/test_misread_words.py` |
| [K617](K617.md) | 3 | fixed | The fanotify marks of released images stay | `test_the_daemon_keeps_no_mark_on_an_image` in `tests/test_image_writers.py` |
| [K618](K618.md) | 3 | fixed | Beside one slow array, healthy hosts were refused free leases | `NeededFarDisk.CostsNoHostAFreeLease`, `NeededFarDisk.ServesAHostWhoseThirdDiskHasJustFallenSilent`, `NeededFarDisk.IsWaitedForOnlyAFewTimesByABatch` in `tools/sim/stories/large_formats_test.cc` |
| [K619](K619.md) | 3 | fixed | Under overload, a wait of 5 s was answered after two minutes | `KeptWaits.OfAWriter`, `KeptWaits.OfACallForAllOrNone` in `tools/sim/stories/kept_waits_test.cc`; `OverloadedCache.GoesOnGrantingWhileMostRequestsGiveUp` in `tools/sim/stories/large_formats_test.cc` |
| [K620](K620.md) | 3 | fixed | Quiet hosts were told that a busy one was taking a new name | `BusyNeighbour.HoldsUpNoQuietHost`, `BusyNeighbour.IsNotSaidToBeTakingANameThatItsFilterOnlyMatches` in `tools/sim/stories/busy_neighbours_test.cc` |
| [K621](K621.md) | 3 | fixed | The preloaded library crashes libvirtd 7.0.0, even with the lock manager off | `test_no_private_function_is_disturbed`, `test_no_pool_is_mounted_without_its_lease` in `tests/test_libvirt_releases.py` |
| [K622](K622.md) | 3 | fixed | Status says `healthy` while guests stay down, and the doctor passes a guest that can never be restarted | `test_a_cluster_is_not_healthy_while_a_guest_is_down`, `test_the_doctor_names_a_guest_that_could_not_be_restarted` in `tests/test_guests_down.py` |
| [K623](K623.md) | 3 | fixed | `tenure fence` gives one answer for a dead host, one that left, and a misspelt name | `test_fence_tells_a_dead_host_from_one_that_left_and_from_a_wrong_name` in `tests/test_timers.py` |
| [K624](K624.md) | 3 | fixed | `tenure lost` shows a hash for a name, the log blames a healthy host, and status gives two times to one expiry | `test_a_libvirt_guest_with_no_definition_is_down_under_its_name` in `tests/test_guests_down.py`; `Fleet.AHostThatFailsToStartAGuestIsNotSaidToHaveLostIt` in `src/ha/fleet_test.cc`; `StatusView.ThisHostHasOneTimeToItsExpiry` in `src/cli/status/status_view_test.cc` |
| [K729](K729.md) | 3 | fixed | One request from any user aborts the daemon, or has it write a file outside the pool | `test_no_location_of_a_users_crashes_the_daemon_or_has_it_write_elsewhere` in `tests/test_claimed_images.py` |
| [K730](K730.md) | 3 | fixed | A user with no right to a device makes it read-only under root's holder | `test_a_flag_goes_only_for_a_user_that_may_write_the_device`, `test_a_user_with_no_right_to_a_device_is_refused_its_lease`, `test_nor_does_its_name_open_a_device_that_has_no_identity` in `tests/test_claimed_images.py` |
| [K751](K751.md) | 3 | fixed | After a change in the number of disks, a replaced disk never counts for a host that boots | `AfterAChange.ADiskThatWasVotedBackInCountsForAHostThatBoots` in `tools/sim/stories/after_changes_test.cc` |
| [K752](K752.md) | 3 | fixed | A change in the number of disks never ends if an array and the command's host die | `JointStep.EndsThoughItsLeaderAndAnyOneDiskAreLost`, `JointStep.EndsAfterAPowerLossThatANewDiskDoesNotSurvive`, `JointStep.ThatNeedsADeadDiskLeavesTheLeaseToTheOperator`, `JointStep.IsEndedByACommandThatThenDoesItsOwnJob` in `tools/sim/stories/after_changes_test.cc` |
| [K753](K753.md) | 3 | fixed | No disk can be voted out, replaced or added while the arrays take a second | `SlowArrays.DoNotKeepADiskFromBeingVotedOut` in `tools/sim/stories/after_changes_test.cc` |
| [K754](K754.md) | 3 | fixed | A refused `disk add` makes a later maintenance stop halfway | `AfterAChange.ThatWasRefusedNothingHasBeenWritten`, `AfterAChange.ThatWasCutShortAMaintenanceCanAddTheDisks` in `tools/sim/stories/after_changes_test.cc` |
| [K755](K755.md) | 3 | fixed | `disk replace` takes another place's address, and then no daemon can start | `test_a_replacement_is_refused_the_address_of_another_place`, `test_a_daemon_starts_though_its_note_has_one_address_twice` in `tests/test_replace.py` |
| [K756](K756.md) | 3 | fixed | A repaired or restored disk never gets the addresses back | `Addresses.ComeBackToADiskThatHasLostThem` in `tools/sim/stories/replacement_plans_test.cc` |
| [K757](K757.md) | 3 | fixed | `disk replace` says "refused" after it has retired the old disk | `test_a_replacement_that_has_retired_the_old_disk_does_not_say_refused` in `tests/test_replace.py` |
| [K758](K758.md) | 3 | fixed | `maintain --add-disks` is refused for good after a live change | `AfterAChange.AMaintenanceCanAddDisksInAnyFreePlaces`, `AfterAChange.AMaintenanceThatAddsDisksCanBeKilledAfterAnyLabel` in `tools/sim/stories/after_changes_test.cc`; `test_a_maintenance_fills_the_first_places_with_the_others_sector_size` in `tests/test_resize.py` |
| [K761](K761.md) | 3 | fixed | lvcreate often fails for a protected group's first thin pool | `test_udevs_event_for_an_earlier_device_of_that_number_flags_nothing` in `tests/test_flag_owner.py`; `protected_group_makes_thin_pools` in `tools/san/protected_devices.py` |
| [K762](K762.md) | 3 | fixed | A typo in tenure.toml stops udev from protecting devices, with no reload | `test_a_typo_in_the_settings_does_not_stop_udev` in `tests/test_flag_owner.py` |
| [K763](K763.md) | 3 | fixed | No volume is protected in a group whose name has one of LVM's reserved words | `protected_group_makes_thin_pools` in `tools/san/protected_devices.py` |
| [K771](K771.md) | 3 | fixed | `tenure park` stops a guest that cannot be started again | `test_it_keeps_its_room_on_a_host_that_is_over_its_limit`, `test_one_that_no_service_would_start_is_left_running` in `tests/test_parking.py` |
| [K772](K772.md) | 3 | fixed | After a maintenance, the first host to join takes the others' guests | `Placer.WhatWasFoundBeforeAMaintenanceHasNotWaitedSince` in `src/ha/fleet_test.cc` |
| [K773](K773.md) | 3 | fixed | A drain says "moved" of a guest that has lost its definition | `test_a_guest_has_not_moved_if_it_has_lost_its_definition_on_the_way` in `tests/libvirt/drain_stories.py` |
| [K774](K774.md) | 3 | fixed | A drain that is hung up on lets a second overfill the destination | `test_a_migration_that_outlasts_its_drain_keeps_its_room` in `tests/libvirt/drain_stories.py` |
| [K775](K775.md) | 3 | fixed | A drain cancels a backup that libvirt is running | `test_a_backup_is_left_to_run` in `tests/libvirt/drain_stories.py` |
| [K776](K776.md) | 3 | fixed | `tenure capacity` misses parked guests whose mark has lapsed | `Marks.HostsThatBootWhileItsOwnRunsDoNotLetItsDeathStartIt`, `Marks.TwoThirdsThatBootAfterItsDeathAreEnough` in `tools/sim/stories/marks_test.cc` |
| [K777](K777.md) | 3 | fixed | `tenure capacity` is wrong while another host is silent | `Forecast.DoesNotPackASilentHostWithOneThatDiesLater` in `src/ha/placement_test.cc` |
| [K778](K778.md) | 3 | fixed | `tenure guests` says "comes back" of a guest with a local kernel | `test_one_that_needs_something_of_its_hosts_says_so` in `tests/test_libvirt_definitions.py` |
| [K779](K779.md) | 3 | fixed | A guest that outlasts `tenure park` is not parked if it is paused before it stops | `test_it_is_parked_though_it_is_paused_before_it_stops` in `tests/test_libvirt_marks.py`; `Marks.AGuestThatIsBeingParkedStaysListedWhileItIsPaused` in `tools/sim/stories/marks_test.cc` |
| [K780](K780.md) | 3 | fixed | Two drains overfill a host with guests that have no definition | `test_so_does_a_guest_with_no_definition` in `tests/libvirt/drain_stories.py` |
| [K781](K781.md) | 3 | fixed | An unpark is reported as a failed start | `Marks.AnUnparkOnAnotherHostIsNoFailedStart` in `tools/sim/stories/marks_test.cc`; `test_it_keeps_its_room_on_a_host_that_is_over_its_limit` in `tests/test_parking.py` |
| [K783](K783.md) | 3 | fixed | One destination that hangs costs a drain an hour for each guest, and pins them | `test_a_host_whose_libvirtd_hangs_is_passed_over` in `tests/libvirt/drain_stories.py` |
| [K791](K791.md) | 3 | fixed | A short stall during a boot keeps the kubelet down for good | `test_admission_asks_again_while_tenure_cannot_say` in `tests/test_kubernetes_controller.py` |
| [K792](K792.md) | 3 | fixed | If `tenure node` ends once while it waits, the manager never starts | `test_a_node_that_waits_outlasts_its_daemon`, `test_so_does_one_whose_lease_has_yet_to_be_listed` in `tests/test_certain_fences.py` |
| [K793](K793.md) | 3 | fixed | `tenure node` is often refused at the first boot after disks were added | `NodeLeases.AreOnlyForRootOnTheirOwnHostWithAWatchdogAndEveryDisk` in `tools/sim/stories/certain_fences_test.cc` |
| [K794](K794.md) | 3 | fixed | With a full will, `tenure node` succeeds, and no fence can | `NodeLeases.AreListedThoughTheWillIsFull` in `tools/sim/stories/certain_fences_test.cc` |
| [K795](K795.md) | 3 | fixed | The runbook's maintenance hangs on a node | `life_of_a_node` in `tools/qemu/nodes.py` |
| [K796](K796.md) | 3 | fixed | The controller's account can change more than its taint | `test_the_controller_may_change_nothing_but_its_taint` in `tests/managers/kubernetes_stories.py` |
| [K797](K797.md) | 3 | fixed | One old pod with a finalizer keeps a node's kubelet down | `test_a_pod_that_has_ended_keeps_no_taint` in `tests/test_kubernetes_controller.py` |
| [L3](L3.md) | 3 | fixed | A presenter that dies makes a held lease show as free, and kills a later offer | `DeadPresenter.NeverMakesStatusShowAHeldLeaseAsFree`, `DeadPresenter.NeverMakesAWatchSayThatNobodyLeads`, `DeadPresenter.DoesNotUseUpAnOfferThatIsMadeAfterItsVerdict` in `tools/sim/stories/dead_presenters_test.cc` |
| [L8](L8.md) | 3 | fixed | A watcher does not hear of a leader whose ring was lost | `LostRings.ALeaderWhoseWritesFailForAMomentIsHeardOfOnceItHasRecovered`, `LostRings.ALeaderWhoseDaemonRestartsIsHeardOfOnceItHasResumed` in `tools/sim/stories/lost_rings_test.cc` |
| [L9](L9.md) | 3 | fixed | A writer that waits for a live host's drain keeps readers out for the whole outage | `DrainWaiters.AWriterThatWaitsForALiveHostsDrainLetsAReaderPass` in `tools/sim/stories/drain_waiters_test.cc` |
| [L10](L10.md) | 3 | fixed | Requests on one host with different image disks starve, hang, and get each other's refusals | `DrainWaiters.AReaderThatWasPassedOverEndsAtItsDeadline`, `PatientDrainWaiters.OneWhoseDiskHasDrainedIsGrantedOnSlowDisksToo`, `DrainWaiters.OneThatDoesNotWaitIsNotRefusedForAnothersDisks`, `DrainWaiters.TheEndedHoldersOwnHostIsGrantedIfItNeedsNoUndrainedDisk`, `HolderOverStrays.EndsNoDutyByItsRelease`, `HolderOverStrays.EndsNoDutyByAnOffer` in `tools/sim/stories/drain_waiters_test.cc` |
| [L12](L12.md) | 3 | fixed | A take-back of an offer that is long gone waits for a lost array | `DrainWaiters.APresenterOnTheEndedHoldersOwnHostHearsThatItIsTooLate` in `tools/sim/stories/drain_waiters_test.cc` |
| [L16](L16.md) | 3 | fixed | `tenure run --offer` gives up on offers that were taken, or that still had time | `test_a_giver_of_many_leases_sees_them_all_taken`, `test_a_giver_keeps_its_offers_if_its_host_can_watch_no_more` in `tests/test_watches.py` |
| [L19](L19.md) | 3 | fixed | Status shows a lease as ending after its offer has returned | `OfferOverStrays.ShowsInStatusOnEveryHost` in `tools/sim/stories/covered_offers_test.cc` |
| [L23](L23.md) | 3 | fixed | One early presenter of a share keeps out its host's other readers | `ShareHandover.AnEarlyPresenterLetsItsHostsOtherReadersBy` in `tools/sim/stories/shares_test.cc` |
| [L24](L24.md) | 3 | fixed | A watch shows an offer that waits for a drain as a holder with no value | `OfferOverStrays.ShowsToAWatch`, `OfferThatAwaitsItsGiversWrites.KeepsItsValueUntilItIsMade` in `tools/sim/stories/covered_offers_test.cc` |
| [L27](L27.md) | 3 | fixed | On slow disks, a reader beside early presenters gets no answer | `ShareHandover.EarlyPresentersCutNoFirstBallotShort` in `tools/sim/stories/shares_test.cc` |
| [L29](L29.md) | 3 | fixed | A watch says for good that a held lease is free | `test_a_watch_keeps_a_holder_that_an_older_record_lacks` in `tests/test_past_seeds.py` |
| [L38](L38.md) | 3 | fixed | A host is not led back to its disk once the blank LUN that it was given has gone | `test_a_host_is_led_back_from_a_blank_disk_that_has_gone` in `tests/test_reload_moves.py` |
| [M3](M3.md) | 3 | fixed | A host with no rival loses the claim of its ID, every fence time | `ShortOfADisk.AHostGetsItsIdBackThoughOneDiskIsSlowToDrain` in `tools/sim/stories/short_of_a_disk_test.cc` |
| [M4](M4.md) | 3 | fixed | A ballot's roll call never waits for a slow disk | `LameBallots.WaitForTheRollCallOfASlowDiskThatTheReadPassedOver` in `tools/sim/stories/lame_ballots_test.cc` |
| [M5](M5.md) | 3 | fixed | A host that cannot vote still claims, and keeps everybody out | `HostThatCannotVote.MakesNoClaim`, `HostThatCannotVote.WithdrawsAClaimThatItHadMade`, `HostThatCannotVote.LeavesItsPlaceInLine` in `tools/sim/stories/lame_ballots_test.cc` |
| [M6](M6.md) | 3 | fixed | A dead host's failed write holds up leases until a lost array returns | `UnsavedRecord.HoldsUpNoNewName`, `UnsavedRecordAndOffer.HoldsUpNoLaterHandover`, `UnsavedRecordAndOffer.HoldsUpNoLaterTakeBack`, `UnsavedRecordAndOffer.HoldsUpNoLaterHandoverOnceAnAuditHasPostedIt`, `UnsavedRecordAndOffer.HoldsUpNoLaterTakeBackOnceAnAuditHasPostedIt` in `tools/sim/stories/unsaved_records_test.cc` |
| [N2](N2.md) | 3 | fixed | A seed says that status misses a holder | `Audit.ExpectsAStatusToShowOnlyTheHoldersThatItWasAskedAbout` in `tools/sim/world/audit_test.cc` |
| [N9](N9.md) | 3 | fixed | Status calls a host gone that has joined again | `Status.CallsNoHostGoneThatHasJoinedAgainWithARecordThatCannotBeRead` in `tools/sim/stories/status_test.cc` |
| [N12](N12.md) | 3 | fixed | Requests are never answered while a new daemon cannot compare its disks | `HostThatCannotCompare.AnswersItsRequests` in `tools/sim/stories/lame_ballots_test.cc` |
| [N13](N13.md) | 3 | fixed | Status loses sight of an offer while its own host presents a generation | `CoveredOffer.ShowsInStatusUntilTheBallotIsWon`, `CoveredOffer.IsStillTheGiversOnceThePresenterHasGone`, `CoveredOffer.IsStillTheGiversAfterItsDaemonDiesInTheBallot` in `tools/sim/stories/covered_offers_test.cc` |
| [P7](P7.md) | 3 | fixed | With one array down, names that nobody ever had are refused for good | `ReusedId.HoldsUpNoNameThatItsPredecessorNeverHad`, `ReusedId.HoldsUpNoLeaseWhoseImageWasOnAnotherArray`, `ReusedId.KeepsTheNamesThroughRestartsAndFurtherDeaths` in `tools/sim/stories/reused_ids_test.cc` |
| [P9](P9.md) | 3 | fixed | A lease that has been granted is shown as `draining` | `Answers.ALeaseThatMayHaveBeenGrantedIsNotShownAsDraining` in `tools/sim/stories/answers_test.cc` |
| [P10](P10.md) | 3 | fixed | A timeout can name a holder that had released before the call | `Answers.ATimeoutNamesNoHolderThatHadReleasedBeforeTheCall` in `tools/sim/stories/answers_test.cc` |
| [P12](P12.md) | 3 | fixed | A host never joins on slow arrays | `test_a_host_joins_on_slow_arrays` in `tests/test_late_joins.py` |
| [P13](P13.md) | 3 | fixed | A refusal names a generation that had been released | `DrainWaiters.ARefusalNamesTheHolderThatEndedAndNoLaterOneThatReleased` in `tools/sim/stories/drain_waiters_test.cc`; `Ledger.KeepsAGenerationWhoseEntryGoesBackToAnEarlierHolders` in `src/protocol/core/ledger_test.cc` |
| [P20](P20.md) | 3 | fixed | Status calls hosts silent that renew on time | `SilentHosts.AreNotThoseThatRenewInSpareSlots`, `SilentHosts.AreNotThoseOnSlowDisks` in `tools/sim/stories/silent_holders_test.cc` |
| [P25](P25.md) | 3 | fixed | With the shortest timers, a host notices snapshots only by chance | `Snapshots.AreNoticedAfterFourRenewalsWithTheShortestTimers` in `tools/sim/stories/young_snapshots_test.cc` |
| [R105](R105.md) | 3 | fixed | The daemon uses freed memory when a grant ends in two ways at once | `test_a_grant_may_end_by_its_scope_and_by_its_holders_exit_at_once` in `tests/test_request_sequences.py` |
| [R106](R106.md) | 3 | fixed | An image that has aliases cannot be handed over | `test_a_file_is_handed_over_with_its_aliases`, `test_so_is_one_that_was_offered_with_a_name` in `tests/test_image_paths.py` |
| [R108](R108.md) | 3 | fixed | A lease whose image is a relative path that leads nowhere is never granted | `test_a_name_is_refused_if_its_image_is_missing` in `tests/test_image_paths.py` |
| [R121](R121.md) | 3 | fixed | A path on a hung file server blocks every thread of its client | `test_a_lookup_holds_up_no_other_thread` in `tests/test_slow_paths.py` |
| [R122](R122.md) | 3 | fixed | A value that is sent again can be published with a later term | `test_a_value_for_an_earlier_term_is_not_published_with_a_later_one` in `tests/test_resent_values.py` |
| [R141](R141.md) | 3 | no fix possible | A mark that is copied before the record of forks has its holder keeps the lease | `test_nor_does_one_that_is_copied_before_the_daemon_sees_a_holder_that_has_forked` in `tests/test_fork_record.py` |
| [R162](R162.md) | 3 | no fix possible | A guest that has shut down is restarted if its script left its own mount | `test_but_not_one_that_the_script_of_an_ended_guest_has_left` in `tests/test_unreported_ends.py` |
| [R171](R171.md) | 3 | fixed | Status leaves out an image if its process holds another by the same path | `test_even_if_one_process_has_both` in `tests/test_relinked_status.py` |
| [R240](R240.md) | 3 | fixed | A host on probation calls a held lease free | `StatusOnProbation.OfARunningHostCallsNoHeldLeaseFree`, `StatusOnProbation.OfANewcomerCallsNoHeldLeaseFree` in `tools/sim/stories/status_on_probation_test.cc` |
| [R304](R304.md) | 3 | fixed | A host that obeys an order during a stuck renewal does not stop its holders | `OrderOutcomes.AHostThatObeysDuringAStuckRenewalExpiresOnTime` in `tools/sim/stories/order_outcomes_test.cc` |
| [R400](R400.md) | 3 | no fix possible | A guest that is stopped while its host is cut off is restarted as lost | `UntoldStop.LeavesNoGuestListed` in `tools/sim/open_bugs/untold_changes_test.cc` |
| [R401](R401.md) | 3 | no fix possible | A lease with no definition is not listed if its host dies just after the grant | `UntoldGrant.IsListedThoughTheDisksAreSlow` in `tools/sim/open_bugs/untold_changes_test.cc` |
| [R402](R402.md) | 3 | fixed | A guest whose TPM is set up at each start is never rescued | `test_a_rescue_outlasts_a_helper_that_takes_it_before_qemu` in `tests/test_rescues.py`; `test_a_guest_whose_tpm_is_set_up_at_each_start_comes_back` in `tests/libvirt/write_stories.py` |
| [R420](R420.md) | 3 | fixed | A lost guest that is started by hand loses its definition if that start is cut short | `test_a_start_by_hand_keeps_the_old_definition_until_it_has_saved_its_own` in `tests/test_rescues.py`; `Starts.OneWhoseHostDiesAtAnyStepLeavesTheDefinition` in `tools/sim/stories/starts_test.cc` |
| [R421](R421.md) | 3 | fixed | A rescue that is given back late can write over another lease's receipt | `FullWill.ThatLendsTheSlotOfAnOpenRescueLosesNoReceipt` in `tools/sim/stories/full_wills_test.cc` |
| [R422](R422.md) | 3 | fixed | A rescued guest whose holder vanishes while the daemon is away is started again | `test_so_does_one_whose_holder_is_killed`, `test_the_same_goes_for_a_librarys_holder` in `tests/test_rescues.py`; `Starts.ARescueWhoseTakerHasEndedIsSettledOnlyIfThatHeldItWhenItWasUp` in `tools/sim/stories/starts_test.cc` |
| [R423](R423.md) | 3 | fixed | A revert lets its guest's leases go between the old QEMU and the new | `test_a_revert_keeps_the_leases_between_its_two_qemus`, `test_and_frees_them_if_no_second_comes`, `test_it_is_refused_while_a_program_here_shares_what_it_would_write` in `tests/test_libvirt_writes.py` |
| [R426](R426.md) | 3 | fixed | Free huge pages count as room for a guest without libvirt that uses none | `test_but_not_for_a_guest_that_used_none` in `tests/test_ha_room.py` |
| [R428](R428.md) | 3 | fixed | A guest whose host dies at the switch of a migration, or during a snapshot, is not listed | `test_one_that_is_stopped_to_migrate_is_listed_until_it_arrives` in `tests/test_libvirt_pauses.py`; `Migrations.ButNotIfItHasArrivedAndBeenStopped`, `Migrations.OneThatIsTakenBackIsListedAtEveryStep` in `tools/sim/stories/migrations_test.cc` |
| [R429](R429.md) | 3 | fixed | Receipts that are zeroed in a spare ID's will list a stopped guest as lost | `SpareWill.ListsNoStoppedGuestWhoseReceiptsAreZeroed`, `SpareWill.NorIfOneOfThoseDisksWasNeverFilled` in `tools/sim/stories/spare_wills_test.cc` |
| [R440](R440.md) | 3 | no fix possible | A receipt that is zeroed on a disk that a spare ID's holder never reached lists a stopped guest | `ZeroedReceipt.ListsNoStoppedGuestWhoseOnlyReceiptAtHandIsZeroedOnAnUnfilledDisk` in `tools/sim/open_bugs/unfilled_wills_test.cc` |
| [R441](R441.md) | 3 | fixed | A cordon is lost if each disk is replaced while its host is down | `Cordons.OfAHostThatIsDownOutlastTheReplacementOfEachDisk` in `tools/sim/stories/cordons_test.cc` |
| [R442](R442.md) | 3 | open | A guest that is stopped and resumed past libvirt is unlisted for up to 11 s | `test_so_is_one_that_is_stopped_and_resumed_past_libvirt` in `tests/test_libvirt_pauses.py` |
| [R444](R444.md) | 3 | fixed | A rescued guest whose holder has only the socket, and vanishes while the daemon is away, is started again | `test_a_rescued_guest_whose_holder_has_only_the_socket_stays_stopped` in `tests/test_unreported_ends.py` |
| [R445](R445.md) | 3 | fixed | A revert lets its guest's leases go if the daemon restarts, or if the disks have no wills | `test_a_revert_keeps_its_leases_across_a_restart_of_the_daemon`, `test_it_needs_no_wills` in `tests/test_libvirt_reservations.py` |
| [R446](R446.md) | 3 | fixed | A guest that is suspended while its image disk is away is restarted if its host dies within 12 s | `test_a_suspend_that_cannot_drain_counts_at_once`, `test_and_its_resume_brings_the_definition_back` in `tests/test_libvirt_reservations.py`; `test_a_suspend_counts_once_it_has_returned` in `tests/libvirt/comeback_stories.py` |
| [R447](R447.md) | 3 | fixed | Free huge pages count as room for a guest without libvirt that `tenure-ha` never saw running | `test_even_if_its_own_host_runs_no_service` in `tests/test_ha_room.py` |
| [R448](R448.md) | 3 | fixed | While a 0.4.0 daemon is a member, a guest whose host dies at a migration's switch is not listed | `Levels.KeepOlderHostsFromJoiningThisRelease`, `Levels.AndThisReleaseFromJoiningOneThatRuns` in `tools/sim/stories/levels_test.cc` |
| [R471](R471.md) | 3 | no fix possible | A guest whose host dies just after it has ejected a disk comes back with that disk | `test_it_does_so_at_once` in `tests/test_libvirt_definitions.py` |
| [R472](R472.md) | 3 | fixed | A call of libvirt's that writes a file over a guest's image is let in between the two QEMUs of a revert | `test_nor_one_that_writes_a_file_over_it`, `test_nor_a_start_whose_console_would_log_to_it` in `tests/test_libvirt_reservations.py`; `test_a_revert_survives_a_fault_between_its_two_qemus` in `tests/libvirt/offline_stories.py` |
| [R503](R503.md) | 3 | fixed | `can-stop` does not see a path that is slow only for another host | `test_a_path_that_is_too_slow_for_another_host_is_noticed` in `tests/test_can_stop.py` |
| [R523](R523.md) | 3 | fixed | A maintenance ignores `--ids` or drops the wills, and a pattern can hide a character | `test_more_ids_are_taken_for_as_many_hosts`, `test_more_hosts_are_refused_if_they_would_fit_only_without_wills` in `tests/test_maintained_sizes.py`; `Remains.GiveNoFloorThatWrapsRound` in `src/protocol/admin/remains_test.cc`; `Config.RefusesAPathWithACharacterThatCannotBeSeen` in `src/config/config_test.cc` |
| [R570](R570.md) | 3 | fixed | A file that is on offer, draining or replaced can show its alias's generation | `test_and_the_status_of_a_file_that_is_on_offer`, `test_or_is_draining`, `test_a_file_that_has_taken_a_held_ones_path_shows_no_generation` in `tests/test_image_paths.py` |
| [R824](R824.md) | 3 | fixed | A new file that gets the inode of a held, deleted one is busy | `test_a_new_file_is_free_though_it_has_a_held_ones_inode`, `test_that_costs_a_program_neither_its_own_locks_nor_the_file_after_a_release` in `tests/test_reused_inodes.py` |
| [R952](R952.md) | 3 | fixed | A dead host's leases never move if the one disk with its newest will dies | `LostLeases.AVersionThatOnlyADeadDiskHadHoldsUpNoGrant` in `tools/sim/stories/lost_leases_test.cc` |
| [S100](S100.md) | 3 | fixed | A waiter is refused for a local file that is only its lease's name | `test_a_name_that_is_a_path_is_an_image_only_on_shared_storage` in `tests/test_image_waiters.py` |
| [S101](S101.md) | 3 | fixed | A release that an opener outlives hangs if the daemon restarts | `test_a_release_that_is_outlived_is_answered_after_a_crash` in `tests/test_image_waiters.py` |
| [S104](S104.md) | 3 | fixed | An opener that is no process holds up a release's answer, and a shutdown | `test_a_shutdown_ends_what_has_an_ended_holders_image_open` in `tests/test_image_waiters.py`; `open_volume` in `tools/san/open_images.py` |
| [S143](S143.md) | 3 | fixed | A file on NFS 4.0 is refused with a remedy that does not help | `hidden_writers_on_nfs` in `tools/san/hidden_writers.py` |
| [S220](S220.md) | 3 | open | A guest stays paused at its source if its destination dies in the switch | `test_its_source_resumes_it_if_the_destination_dies_before_it_ran` in `tests/test_libvirt_arrivals.py` |
| [S300](S300.md) | 3 | fixed | A loop device on another file of the same name keeps an image | `test_a_loop_device_goes_by_its_files_inode_and_not_its_name`, `test_so_does_a_ring_once_its_server_has_answered` in `tests/test_image_writers.py` |
| [S309](S309.md) | 3 | fixed | Status says `healthy` while a lost guest's start hangs | `test_nor_while_its_second_start_hangs` in `tests/test_guests_down.py`; `GuestLists.AGuestIsDownUntilItsRescueIsSettled`, `GuestLists.TheEstatesCountAnOpenRescue` in `tools/sim/stories/guest_lists_test.cc` |
| [S500](S500.md) | 3 | fixed | A libvirt guest with no definition is not counted as down among over 2,000 lost leases | `test_it_counts_among_thousands_of_lost_locks` in `tests/test_guests_down.py` |
| [S501](S501.md) | 3 | fixed | `tenure guests` leaves out the guests of a host that has outlived a verdict on its epoch | `LostAndOutranked.ItsGuestsAreListedAsRunning` in `tools/sim/stories/lost_leases_test.cc` |
| [S521](S521.md) | 3 | fixed | A guest stays down though `tenure capacity` said that it would come back | `Forecast.ForeseesWhatADeathDoesInRandomFleets`, `Forecast.CountsTheRoomOfAPausedGuestAndOfAClaimThatHangs` in `src/ha/placement_test.cc` |
| [S602](S602.md) | 3 | fixed | Lost guests leave the list for a fence time, once hosts that read only old records join | `ForkedList.KeepsEveryGuestAsTheHostsMeet` in `tools/sim/stories/forked_lists_test.cc` |
| [S780](S780.md) | 3 | fixed | Under libvirt 12.9, every restore is refused | `test_a_file_is_restored_once_and_an_older_one_never` in `tests/libvirt/save_stories.py` |
| [S904](S904.md) | 3 | fixed | After two disks are removed, guests that ran before never come back | `RemovedDisks.AGuestThatNamesOneIsRescuedAndDefinedAgain` in `tools/sim/stories/replacing_test.cc`; `test_three_disks_become_five_and_then_three_others` in `tests/test_resize.py` |
| [S950](S950.md) | 3 | fixed | With an array down, a dead host never gets its verdict if its judges restart after its expiry | `LongWaits.ForAVerdictOutlastTheJudgesDaemon` in `tools/sim/stories/returns_test.cc` |
| [S953](S953.md) | 3 | fixed | An outage that hosts ride out starts a parked guest | `Parking.HostsThatRideOutAnOutageStillHoldItBack` in `tools/sim/stories/parking_test.cc` |
| [T9](T9.md) | 3 | fixed | If one of two arrays cannot drain at a migration, the guest can resume nowhere | `test_offers_open_together` in `tests/test_libvirt_handovers.py`; `test_a_source_that_cannot_drain_one_of_two_arrays_keeps_its_guest` in `tests/libvirt/switch_stories.py` |
| [T10](T10.md) | 3 | fixed | A paused migration or a save in a stall leaves a guest that cannot resume | `test_a_source_that_ends_and_cannot_drain_still_offers` in `tests/test_libvirt_handovers.py`; `test_a_paused_guest_leaves_a_source_that_has_lost_its_array`, `test_a_guest_that_migrates_paused_in_a_long_stall_can_resume`, `test_a_guest_that_is_saved_in_a_stall_can_be_restored` in `tests/libvirt/switch_stories.py` |
| [T15](T15.md) | 3 | fixed | `tenure maintain` calls disks that were upgraded from format 1 other data | `FirstFormat.LeavesTablesThatALaterMaintenanceTellsFromOtherData` in `tools/sim/stories/upgrade_test.cc` |
| [T18](T18.md) | 3 | fixed | A destination whose QEMU has died still takes the offer | `test_a_source_resumes_if_the_destination_dies_as_it_drains` in `tests/libvirt/switch_stories.py` |
| [T21](T21.md) | 3 | fixed | The doctor passes read-only disks, and a socket that cannot be made | `test_a_disk_that_is_exported_read_only`, `test_a_socket_that_cannot_be_made` in `tests/test_doctor_settings.py` |
| [T23](T23.md) | 3 | fixed | A host whose reads fail keeps its claim, and stops failovers | `HostThatCannotRead.WithdrawsItsClaimUntilItCan`, `HostThatCannotRead.LeavesItsPlaceInLine` in `tools/sim/stories/lame_ballots_test.cc` |
| [T24](T24.md) | 3 | fixed | A disk from a twice interrupted maintenance stops every grant when it returns | `LaterRevision.IsNotLeftByRunsThatOpenedOnlyOneDisk` in `tools/sim/stories/revisions_test.cc` |
| [T25](T25.md) | 3 | fixed | An abandoned maintenance leaves the spare headers closed | `AbandonedMaintenance.LeavesASpareHeaderThatHostsCanJoinBy` in `tools/sim/stories/revisions_test.cc` |
| [T28](T28.md) | 3 | fixed | A network disk that is plugged in again during a pause stops every resume | `test_a_disk_that_is_plugged_in_again_in_a_pause_needs_no_offer` in `tests/test_libvirt_changes.py`; `test_a_guest_resumes_after_a_network_disk_is_plugged_in_again_in_its_pause` in `tests/libvirt/plug_stories.py` |
| [T37](T37.md) | 3 | no fix possible | A mount under one lease keeps unrelated leases | `test_a_workers_mount_under_its_own_lease_keeps_no_later_lock_of_its_manager`, `test_a_later_holders_mount_keeps_no_lease_of_one_that_has_unmounted` in `tests/alone/test_left_mounts.py`; `test_a_later_readers_mount_keeps_no_lease_of_one_that_never_opened_it` in `tests/alone/test_others_mounts.py` |
| [T51](T51.md) | 3 | fixed | A save during a restart of the daemon cannot be restored | `test_a_save_rides_out_a_restart_of_the_daemon_or_a_stall` in `tests/libvirt/save_race_stories.py` |
| [T52](T52.md) | 3 | fixed | A host hears vouchers only from the lowest 32 IDs | `SparseIds.TheLowestTakesTheWordOfAFarOne`, `SparseIds.OneHostThatKeptItsConnectionsEndsEverybodysBlindness` in `tools/sim/stories/sparse_ids_test.cc` |
| [T53](T53.md) | 3 | fixed | Dead hosts get no verdict when nobody watches their block | `LoneSurvivor.FindsEveryOtherHostDead`, `LoneSurvivor.FindsThemDeadWhenTheyAreNumberedFromOne`, `SparseIds.ADeathIsNoticedThoughEveryIdIsAMultipleOf16` in `tools/sim/stories/sparse_ids_test.cc` |
| [T55](T55.md) | 3 | fixed | A write that is stuck on a replaced disk keeps the new one from draining | `test_a_disk_that_replaces_the_stuck_one_drains` in `tests/alone/test_stuck_requests.py`; `WriteToken.AnOrphanConcernsEveryDiskThatMayBeTheOneItIsBoundFor` in `src/platform/disks/write_token_test.cc` |
| [T56](T56.md) | 3 | fixed | A reload reports a disk's new address, but keeps using the old one | `test_a_reload_uses_the_routes_that_were_vetted`, `test_a_new_address_that_does_not_resolve_leaves_the_old_route` in `tests/test_restart_routes.py` |
| [T57](T57.md) | 3 | fixed | The doctor passes a host whose ID is taken, and two remedies are wrong | `test_a_host_id_that_another_host_has`, `test_the_address_of_a_disk_that_has_been_replaced` in `tests/test_doctor_settings.py`; `test_a_disk_that_missed_it_needs_only_a_repair` in `tests/test_upgrade.py` |
| [T58](T58.md) | 3 | fixed | After its daemon restarts, a watch goes back to an older value or an ended term | `WatcherThatRestarts.IsNotToldAnOlderValue`, `WatcherThatRestarts.IsNotToldOfATermThatHadEnded` in `tools/sim/stories/watches_test.cc`; `Leaders.AReleaseOnOneDiskNeverNamesItsOlderTermAgain` in `tools/sim/stories/image_disks_test.cc` |
| [T59](T59.md) | 3 | fixed | A watch tells of a leader's end, and then names that leader again | `test_a_term_that_has_ended_is_not_told_again` in `tests/test_watches.py` |
| [T60](T60.md) | 3 | fixed | `tenure run --offer` drops its offer when a taker on the same host only begins | `test_an_offer_stands_while_its_own_host_takes_it` in `tests/test_watches.py`; `Watches.AnOfferStandsWhileItsOwnHostPresentsAWrongGeneration` in `tools/sim/stories/watches_test.cc` |
| [T61](T61.md) | 3 | fixed | An offer of a share that crosses a presenter's grant can never be closed | `AsyncClientTest.ClosesAnOfferOfAShareThatAGrantOnItsWayEnds` in `src/client/async_client_test.cc` |
| [T62](T62.md) | 3 | fixed | A client fails for good after its daemon has stopped and started | `test_a_client_that_holds_nothing_outlives_a_stop_and_a_start` in `tests/test_python.py`; `AsyncClientTest.GoesOnWithTheNextDaemonAfterOneThatLeft` in `src/client/async_client_test.cc` |
| [T66](T66.md) | 3 | fixed | With a long `--drain`, no guest can migrate, and one may be stranded | `test_a_handover_outlasts_a_long_drain` in `tests/slow/test_libvirt_long_drains.py` |
| [T68](T68.md) | 3 | fixed | An offer that failed reports success after a restart | `test_an_offer_that_failed_says_so_after_a_restart` in `tests/alone/test_released_writes.py` |
| [T71](T71.md) | 3 | fixed | An offer from an earlier daemon keeps a new lease from being released | `test_an_offer_from_an_earlier_daemon_keeps_no_new_lease_from_its_release` in `tests/test_python.py` |
| [T78](T78.md) | 3 | fixed | A reload back to release 0.2.0 leaves a daemon that turns every client away | `test_a_restart_that_would_not_resume_is_refused` in `tests/test_restart.py` |
| [T81](T81.md) | 3 | fixed | A guest cannot resume after its `<shareable/>` disk was copied to a network disk | `test_a_guest_resumes_after_its_shareable_disk_was_copied` in `tests/test_libvirt_shareable_disks.py`; `test_a_guest_resumes_and_migrates_after_a_copy_of_its_shareable_disk` in `tests/libvirt/image_stories.py` |
| [T85](T85.md) | 3 | fixed | A reload that overlaps another succeeds without taking the edit | `test_a_reload_that_is_asked_for_during_another_takes_the_edit`, `test_it_is_refused_if_the_edit_is_bad` in `tests/test_reload_hazards.py` |
| [T86](T86.md) | 3 | fixed | Calls go unanswered during a long drain, while status says healthy | `Answers.ComeAndNameTheCauseDuringALongDrain` in `tools/sim/stories/answers_test.cc` |
| [T90](T90.md) | 3 | fixed | A blind claimant whose last record is on one disk leaves a dispute for good | `BlindClaimants.HoldUpNoGrantIfTheirLastRecordIsOnOneDisk` in `tools/sim/stories/repeated_epochs_test.cc` |
| [T92](T92.md) | 3 | fixed | A repair that succeeded before a restart says that nothing was written | `test_a_repair_that_is_sent_again_does_not_say_that_nothing_changed` in `tests/test_interrupted_commands.py` |
| [T96](T96.md) | 3 | fixed | Taking arrays down one at a time opens a dispute about a host that left | `RollingArrays.HoldUpNoGrantForAHostThatLeft`, `RollingArrays.HoldUpNoGrantAfterReloadsAndFurtherHoldersOfTheId`, `RestoredArray.HoldsUpNoGrantForAHostThatLeft` in `tools/sim/stories/rolling_arrays_test.cc` |
| [T102](T102.md) | 3 | no fix possible | Unmounting an old read-only file system keeps leases | `test_nor_after_a_lazy_unmount`, `test_an_older_read_only_one_that_lives_on_in_a_container_keeps_none`, `test_quotactl_shows_the_state_of_one_that_nothing_else_does` in `tests/alone/test_mount_evidence.py` |
| [T103](T103.md) | 3 | no fix possible | A local mount holds up a failover and a shutdown | `test_a_local_device_keeps_no_lease`, `test_nor_does_one_that_is_not_known_to_be_local`, `test_only_a_shutdown_unmounts_what_keeps_the_daemon_from_stopping` in `tests/alone/test_mount_evidence.py`; `LocalDevices.AreThoseWhoseEveryPartIsOnABusThatNoOtherHostHas` in `src/platform/disks/local_devices_test.cc` |
| [T104](T104.md) | 3 | fixed | Ended holders' ledgers pile up while mounts overlap | `test_a_mount_keeps_no_ledger_that_no_lease_needs` in `tests/alone/test_mount_evidence.py` |
| [T105](T105.md) | 3 | fixed | Past mounts delay a dead holder's leases | `test_a_past_mounts_device_is_not_opened_for_each_lease` in `tests/alone/test_mount_evidence.py` |
| [T109](T109.md) | 3 | fixed | A migration stops a guest whose NVRAM another guest holds, and it cannot resume | `test_a_migration_is_refused_early_if_another_guest_has_the_nvram` in `tests/test_libvirt_devices.py` |
| [T110](T110.md) | 3 | fixed | A compressed save on a server that squashes root cannot be restored | `test_a_header_that_root_may_not_read_is_read_as_its_owner` in `tests/test_libvirt_data_files.py` |
| [T111](T111.md) | 3 | fixed | A snapshot is made of a guest that runs elsewhere on a volume with no known path | `test_a_snapshot_is_refused_if_nothing_shows_where_its_guest_runs` in `tests/test_libvirt_overwrites.py` |
| [T123](T123.md) | 3 | fixed | Polled reports on slow arrays crowd out acquires and failovers | `Status.ThatIsPolledOnSlowDisksLeavesRoomForAcquires` in `tools/sim/stories/status_test.cc` |
| [T124](T124.md) | 3 | fixed | A watch with a short wait never hears of a change | `test_a_wait_that_is_shorter_than_a_read_still_hears_of_a_change` in `tests/test_watches.py`; `Codec.TakesAWatchThatLacksItsLastField` in `src/wire/codec_test.cc` |
| [T126](T126.md) | 3 | fixed | A short outage of the daemon gives a false notice of loss | `ClientTest.AWaitForALossKeepsAskingHoweverMuchTimeIsLeft` in `src/client/client_test.cc` |
| [T127](T127.md) | 3 | fixed | A daemon with long queues wipes out the marks as it resumes | `Marks.AreReadBeforeTheyAreFirstWritten`, `Drains.DaemonsWithLongQueuesResumeWithoutWipingTheMarks` in `tools/sim/stories/backlogs_test.cc` |
| [T203](T203.md) | 3 | fixed | Beside one slow array, `tenure fence` says that a host did not obey, though it is reset | `ResetOrders.AreObeyedBesideASlowArray` in `tools/sim/stories/reset_orders_test.cc` |
| [T231](T231.md) | 3 | fixed | A rescued command that is stopped on purpose is listed as lost | `test_a_rescued_command_that_has_run_stays_stopped_with_no_rescuer` in `tests/test_lost.py` |
| [T232](T232.md) | 3 | fixed | Any user's share, or a request that fails, takes a lost guest off the list | `test_a_reader_takes_no_guest_off_the_list` in `tests/test_lost.py`; `LostLeases.AShareLeavesItListed`, `LostLeases.ACallForAllOrNoneLeavesThemListedUntilItHasAll`, `LostLeases.ARequestWhoseWaitEndsAsItWritesTheReceiptIsGranted` in `tools/sim/stories/lost_leases_test.cc` |
| [T233](T233.md) | 3 | fixed | A rescue by a host whose will is full loses the guest's definition | `test_a_rescue_into_a_full_will_loses_no_definition` in `tests/test_lost.py`; `Rescues.AHostWithNoRoomForTheDefinitionIsRefused`, `Rescues.OneThatCannotReadTheDefinitionWritesNoReceiptUntilItsGuestStops`, `Rescues.AHostWhoseWillWasFullTakesAllItsGuestsBackAndDefinesThemAgain` in `tools/sim/stories/rescues_test.cc` |
| [T301](T301.md) | 3 | fixed | The guests of a host on a spare ID are never listed as lost | `Growth.AWillThatADiskDidNotFillIsListedWhileAnotherIsDown` in `tools/sim/stories/growth_test.cc` |
| [T331](T331.md) | 3 | fixed | A request that loses the disks as it writes a receipt is refused, and still takes a lost guest off the list | `LateReceipt.OfARequestThatWasRefusedLeavesTheGuestListed`, `LateReceipt.IsWrittenByTheNextDaemon` in `tools/sim/stories/late_receipts_test.cc` |
| [T335](T335.md) | 3 | fixed | A stall of a few seconds refuses a call for several leases, and still takes a lost guest off the list | `LostLeases.ACallForAllOrNoneSitsOutAShortStallOfItsReceipts` in `tools/sim/stories/lost_leases_test.cc` |
| [T336](T336.md) | 3 | fixed | A watcher that hears a bell before it sees the release never hears of the new leader | `LostRings.OneThatIsHiddenBeforeTheReleaseIsSeenIsMadeUpFor` in `tools/sim/stories/lost_rings_test.cc` |
| [T361](T361.md) | 3 | fixed | A rescuer gets a definition that is made of two versions | `test_the_seed_passes[4774]` in `tests/test_past_seeds.py` |
| [T422](T422.md) | 3 | fixed | Damaged receipts in a spare ID's will list a stopped guest as lost | `SpareWill.ListsNoStoppedGuestWhoseReceiptsAreDamaged` in `tools/sim/stories/spare_wills_test.cc` |
| [T500](T500.md) | 3 | fixed | With an array down, a large fleet takes a minute to join after a power loss | `BootingCrowd.WaitsOutOnlyOneProbationIfADiskStaysDown` in `tools/sim/stories/boots_test.cc` |
| [T603](T603.md) | 3 | fixed | Other hosts never see the process ID of some holders | `SettledDebts.HideNoProcessIdEvenIfTheyEndDuringAClaim` in `tools/sim/stories/settled_debts_test.cc` |
| [T621](T621.md) | 3 | fixed | A dead guest's lease stays held while its manager or another guest runs | `test_a_proxied_guests_lease_lasts_as_long_as_its_own_descendants` in `tests/test_proxies.py` |
| [T623](T623.md) | 3 | fixed | A candidate that only waits for its image is published as the leader | `test_a_waiter_for_an_image_does_not_hold_its_name` in `tests/test_image_paths.py` |
| [T624](T624.md) | 3 | fixed | For a held image's path, `status` says free, and a watch says no leader | `test_status_and_watches_show_the_holder_of_a_paths_image` in `tests/test_image_paths.py` |
| [T625](T625.md) | 3 | fixed | Python frees none of a block's leases if one was released early | `test_a_block_frees_the_rest_after_one_of_its_leases_was_released` in `tests/test_python_endings.py` |
| [T628](T628.md) | 3 | fixed | A rescued guest that asks for one more image disk is never settled | `Starts.ARescuePassesToItsTakerWhateverDisksThatNames` in `tools/sim/stories/starts_test.cc` |
| [T630](T630.md) | 3 | fixed | A revert on a cordoned host kills its guest, and cannot start it | `test_a_revert_is_refused_while_the_guest_still_runs` in `tests/test_libvirt_cordons.py` |
| [T631](T631.md) | 3 | fixed | A guest that was paused in place is booted by `tenure-ha` | `test_a_pause_that_made_no_offer_withdraws_it_until_the_guest_runs` in `tests/test_libvirt_definitions.py` |
| [T635](T635.md) | 3 | fixed | A Python acquire that a signal handler ends can leave its lease held | `test_an_acquire_that_is_interrupted_after_its_grant_holds_nothing` in `tests/test_python_endings.py` |
| [T641](T641.md) | 3 | fixed | One bad sector at 17 MiB takes a block device out for good | `BadProbeTest.SoIsOneWithABadSectorWhereWideSlotsHaveTheirHeader` in `src/platform/disks/direct_disk_test.cc` |
| [T643](T643.md) | 3 | fixed | `--sector-size 4096` is lost by a format of a used LUN, and by `--add-disks` | `test_old_data_further_in_does_not_undo_the_sector_size` in `tests/test_used_luns.py`; `test_the_new_disks_get_the_sector_size_of_the_old` in `tests/test_more_disks.py` |
| [T644](T644.md) | 3 | fixed | `maintain --will-size` takes away host IDs that are in use | `Growth.LargerWillsTakeNoOpenIdAway` in `tools/sim/stories/growth_test.cc` |
| [T645](T645.md) | 3 | fixed | With one array down, a bad sector in a will keeps a dead host's leases from moving | `DamagedSlots.HoldUpNoLeaseWhileAnotherDiskIsDown` in `tools/sim/stories/damaged_slots_test.cc` |
| [T646](T646.md) | 3 | fixed | `can-stop` says yes just after the daemons have reloaded, and grants then fail for 30 s | `test_grants_go_on_after_a_yes_that_follows_an_arrays_restart` in `tests/test_can_stop.py` |
| [T648](T648.md) | 3 | fixed | After the timers are lengthened past ten minutes, no death shows in `tenure_dead_host` | `DeadHosts.AreNamedForTenMinutesAfterTheirOwnFenceTime` in `src/monitor/deaths_test.cc` |
| [T649](T649.md) | 3 | fixed | A disk that was away or restored never gets a departed host's events | `test_a_disk_that_was_away_gets_the_log_of_a_host_that_left_meanwhile` in `tests/test_events.py` |
| [T661](T661.md) | 3 | fixed | A waiter makes a handover fail, if the taker spells the image otherwise than the giver | `test_a_waiter_keeps_no_part_of_an_image` in `tests/test_aliases.py` |
| [T664](T664.md) | 3 | fixed | A file that was held before the upgrade cannot be handed over | `test_an_offer_of_only_the_alias_can_be_taken` in `tests/test_aliases.py` |
| [T665](T665.md) | 3 | fixed | Exports whose names end in a colon and one number count as one image | `NetworkDisks.OtherDisksAreOtherImages` in `src/images/network_disks_test.cc` |
| [T667](T667.md) | 3 | fixed | A death that release 0.4 judged holds up its leases after every reload | `VerdictsThatNameAnotherHost.CountIfAnEarlierReleaseGaveThem`, `VerdictsThatNameAnotherHost.OtherwiseCostOneWait` in `tools/sim/stories/undone_restores_test.cc` |
| [T680](T680.md) | 3 | fixed | A reload during an image's handover makes its open offer outdated | `test_the_offer_can_still_be_taken` in `tests/test_relays.py` |
| [T681](T681.md) | 3 | fixed | A user fills the host with shares of one name and many images | `test_each_alias_of_a_shared_image_takes_a_place` in `tests/test_user_limits.py` |
| [T683](T683.md) | 3 | fixed | A rescued guest that is stopped while the daemon is away is started again | `test_one_that_is_stopped_then_after_its_start_succeeded_stays_so` in `tests/test_rescues.py` |
| [T703](T703.md) | 3 | fixed | With a long `--drain`, a reload leaves the daemon deaf for a minute, and `--notice` jobs are killed | `SpentRings.ShutNoClientOutForALongDrain`, `SpentRings.ShutNoClientOutForGoodIfTheDisksNeverDrain` in `tools/sim/stories/spent_rings_test.cc` |
| [T723](T723.md) | 3 | fixed | A candidate that wins its name and then lacks its image is shown as leader for a moment | `test_a_candidate_that_lacks_its_image_is_never_shown_as_leader` in `tests/test_aliases.py` |
| [T742](T742.md) | 3 | fixed | After a handover, the giver is named as leader again once its taker has a verdict | `DeadTakers.LeaveNoGiverShownAsTheHolder` in `tools/sim/stories/dead_takers_test.cc` |
| [T765](T765.md) | 3 | fixed | A guest that QEMU resumes by itself runs on an offer, and is never restarted | `test_one_that_resumes_by_itself_gets_its_leases_back` in `tests/test_libvirt_pauses.py`; `test_a_dump_keeps_no_guest_from_coming_back` in `tests/libvirt/comeback_stories.py` |
| [T769](T769.md) | 3 | fixed | A guest whose host dies during a dump is not restarted | `test_a_guest_that_is_stopped_for_a_dump_stays_listed` in `tests/test_libvirt_pauses.py`; `test_a_dump_keeps_no_guest_from_coming_back` in `tests/libvirt/comeback_stories.py` |
| [T770](T770.md) | 3 | fixed | A guest with a `<transient/>` disk never comes back | `test_it_has_a_transient_disks_base_in_the_place_of_its_overlay` in `tests/test_libvirt_definitions.py`; `test_a_guest_with_a_transient_disk_comes_back_on_a_new_overlay` in `tests/libvirt/write_stories.py` |
| [T781](T781.md) | 3 | fixed | No program can read a status from the daemon of 0.4.0 | `ReleasedMessages.EveryRequestIsUnderstoodBothWays`, `ReleasedMessages.SoIsEveryReply` in `src/wire/released_test.cc` |
| [T782](T782.md) | 3 | fixed | After a maintenance, a fleet that has grown cannot use its spare IDs while an array is down | `GrownFleets.KeepTheirIdsThroughAMaintenanceWhileAnArrayIsDown` in `tools/sim/stories/grown_fleets_test.cc` |
| [T787](T787.md) | 3 | fixed | A host leaves before its last releases are saved, so guests that were stopped come back | `LastReleases.AreSavedBeforeTheirHostLeaves`, `LastReleases.ThatCannotBeSavedGetNoHostReset` in `tools/sim/stories/last_releases_test.cc` |
| [T789](T789.md) | 3 | fixed | A status shows old cordons | `Cordons.ShowInAStatusThoughTheyAreReadLast` in `tools/sim/stories/cordons_test.cc` |
| [T791](T791.md) | 3 | fixed | Status from the disks calls a held image's path free, and `lost` misses it | `test_status_from_the_disks_shows_a_paths_holder`, `test_a_lost_image_is_listed_and_forgotten_by_its_path` in `tests/test_paths_in_commands.py` |
| [T792](T792.md) | 3 | fixed | Disks that were only replaced pass for a backup | `RestoredWills.AreNotSuspectedOfDisksThatWereOnlyReplaced` in `tools/sim/stories/restored_wills_test.cc` |
| [T822](T822.md) | 3 | fixed | A waiter's shell that has the image open keeps the last holder's lease | `test_no_reader_or_writer_of_another_file_does` in `tests/test_image_writers.py` |
| [T841](T841.md) | 3 | fixed | After a refused edit of `[image_names]`, status from the disks calls a held image free | `test_a_folder_keeps_its_name_until_its_host_leaves` in `tests/test_renamed_images.py` |
| [T844](T844.md) | 3 | fixed | While a snapshot of a group's LUN is held, no volume can be activated | `test_nor_hide_another_that_lvm_uses` in `tests/test_lvm_luns.py` |
| [T862](T862.md) | 3 | fixed | A restored disk catches up without the cordons | `Cordons.ReachADiskThatIsRestoredWhileTheirHostIsDown` in `tools/sim/stories/cordons_test.cc` |
| [T864](T864.md) | 3 | fixed | After one disk is restored, an ID's heir overwrites the only copy of its events | `test_an_heir_keeps_events_that_the_other_disks_forgot` in `tests/test_forgotten_events.py` |
| [T865](T865.md) | 3 | fixed | `tenure fence` says that a running stray does not exist | `FencedStrays.AreNotSaidToBeNoLiveHosts` in `tools/sim/stories/fenced_strays_test.cc` |
| [T880](T880.md) | 3 | fixed | A guest that has shut down is restarted if its host dies during a slow sync | `test_it_is_not_lost_while_its_hosts_writes_are_awaited` in `tests/test_ended_guests.py` |
| [T881](T881.md) | 3 | fixed | A revert to a shut-off snapshot kills its guest and is then refused | `test_qemu_img_gets_no_snapshot_of_an_image_that_is_read`, `test_a_cordoned_host_ends_no_guest_for_a_revert` in `tests/test_libvirt_writes.py` |
| [T882](T882.md) | 3 | fixed | A guest that has shut down is restarted if a mount keeps its lease when its host dies | `test_nor_while_a_mount_keeps_its_lease` in `tests/test_ended_guests.py` |
| [T883](T883.md) | 3 | fixed | After a relay, an unprivileged or cordoned giver cannot take its image back | `test_so_it_can_by_a_giver_with_fewer_rights_than_the_presenter` in `tests/test_relays.py` |
| [T886](T886.md) | 3 | fixed | libvirt forgets a snapshot that stays in an image which somebody reads | `test_qemu_img_gets_no_snapshot_of_an_image_that_is_read` in `tests/test_libvirt_writes.py` |
| [T887](T887.md) | 3 | fixed | A revert kills a guest that cannot start again while its image disk is away | `test_nor_does_one_that_cannot_drain_its_image_disk` in `tests/test_libvirt_writes.py` |
| [T891](T891.md) | 3 | fixed | A late take-back of an image that was taken is busy, and not outdated | `test_a_late_take_back_of_an_image_is_outdated` in `tests/test_aliases.py` |
| [T892](T892.md) | 3 | fixed | A snapshot that is made just after a rescue cannot be reverted to | `test_a_revert_is_no_late_rescue` in `tests/test_libvirt_writes.py` |
| [T894](T894.md) | 3 | fixed | A guest that is suspended while its image disk is away is restarted elsewhere | `test_one_that_is_suspended_has_no_definition_though_it_cannot_drain` in `tests/test_libvirt_pauses.py` |
| [T898](T898.md) | 3 | fixed | The libraries' `define` and `forget` do not know an image by its path | `test_a_program_can_define_an_image_and_forget_it` in `tests/test_lost_image_calls.py` |
| [T899](T899.md) | 3 | fixed | `settle` succeeds for a rescue that nobody has taken | `Starts.ARescueThatNothingHasTakenIsNotSettled` in `tools/sim/stories/starts_test.cc` |
| [T900](T900.md) | 3 | fixed | After a rename, status on a host that has left calls a held image free | `test_a_host_that_has_left_goes_by_the_new_name` in `tests/test_renamed_images.py` |
| [T901](T901.md) | 3 | fixed | `/v1/lost?name=PATH` says that a lost image is not lost | `test_a_lost_image_is_listed_and_forgotten_by_its_path` in `tests/test_paths_in_commands.py` |
| [T904](T904.md) | 3 | fixed | A user who may not enter an image's folder is told that the held image is free | `test_a_user_learns_nothing_of_a_path_that_it_may_not_follow` in `tests/test_images.py` |
| [T905](T905.md) | 3 | fixed | The alert `TenureLeaseKept` fires for as long as a shared device is mounted | `KeptLeases.AreTimedOnlyOnceTheirMountsHaveGone` in `tools/sim/stories/kept_leases_test.cc` |
| [T922](T922.md) | 3 | fixed | Once an offer has been relayed, any user can take its image | `test_of_other_presenters_only_the_givers_user_can` in `tests/test_relays.py` |
| [T924](T924.md) | 3 | fixed | A new file with a replaced image's inode keeps its lease | `test_a_writer_of_a_later_file_with_the_images_inode_keeps_nothing` in `tests/test_image_writers.py` |
| [T942](T942.md) | 3 | fixed | After `vgcfgrestore`, a LUN that has left its group stays on the list | `test_or_that_a_restore_of_the_metadata_takes_out` in `tests/test_lvm_luns.py` |
| [T943](T943.md) | 3 | fixed | A disk that a new daemon repaired in place needs `--restored` | `RestoredBackups.AreTakenThoughMostAreFromBeforeTheirRepairs`, `RestoredBackups.NeedTheOperatorsWordIfDisksWithNoWwidsHaveMoved` in `tools/sim/stories/restored_backups_test.cc` |
| [T944](T944.md) | 3 | fixed | An upgrade stops shared LVM on a host that has activated no volume | `test_an_upgrade_restarts_nothing_while_a_stop_waits` in `tests/test_shutdowns.py` |
| [T960](T960.md) | 3 | fixed | A job that waits on a guest's own host is given its lease in the middle of a revert | `test_a_job_that_waits_on_the_same_host_gets_no_lease_in_a_revert`, `test_nor_does_another_guest`, `test_nor_a_command_that_wipes_its_volume`, `test_nor_one_that_adds_a_partition_to_it` in `tests/test_libvirt_reservations.py`; `ReservedGrants.PassOnlyToTheInvited` in `tools/sim/stories/reserved_grants_test.cc` |
| [T961](T961.md) | 3 | fixed | A guest that a revert started is listed as lost with no image disks | `test_a_guest_that_a_revert_started_is_lost_with_its_image_disks` in `tests/test_libvirt_reservations.py`; `ReservedGrants.AreLostWithTheirTakersImageDisks` in `tools/sim/stories/reserved_grants_test.cc` |
| [T962](T962.md) | 3 | fixed | A guest that ends after its `tenure run`, beside a new mount, is restarted when its host dies | `test_a_guest_that_ends_after_its_run_beside_a_mount_is_not_lost` in `tests/test_unreported_ends.py` |
| [T964](T964.md) | 3 | fixed | Reverts fail while the released daemon still runs under the new programs | `Levels.AndThisReleaseFromJoiningOneThatRuns` in `tools/sim/stories/levels_test.cc` |
| [T965](T965.md) | 3 | fixed | A file system that a script mounted under `tenure run` is not listed when its host dies | `test_a_mount_that_is_the_guest_is_lost_with_its_host` in `tests/test_unreported_ends.py` |
| [T966](T966.md) | 3 | fixed | A rescued libvirt guest that is destroyed while the daemon is away keeps its lease | `test_a_qemu_that_ends_as_a_new_daemon_settles_it_frees_its_lease`, `test_so_does_one_whose_rescue_is_settled_by_the_hook_at_its_end` in `tests/test_rescue_remainders.py` |
| [T980](T980.md) | 3 | fixed | While an array is down, a command that used any service on one of Ceph's ports keeps its lease | `test_so_does_that_of_a_command_that_used_a_service_on_one_of_cephs_ports` in `tests/test_uncovered_writers.py` |
| [T981](T981.md) | 3 | fixed | On slow disks, a host's first named image makes its daemon spin | `ImageNames.AreStatedBetweenRarePulses` in `tools/sim/stories/image_names_test.cc` |
| [T1020](T1020.md) | 3 | fixed | A suspended guest whose image disk is away is published again, and booted if its host dies | `test_one_that_is_suspended_has_no_definition_though_it_cannot_drain` in `tests/test_libvirt_pauses.py` |
| [T1021](T1021.md) | 3 | fixed | A Python acquire of an image that a signal handler ends leaves the image held | `test_nor_is_an_image_held_if_a_signal_comes_with_its_grant` in `tests/test_python_endings.py` |
| [T1024](T1024.md) | 3 | fixed | A dump or a live snapshot that ends while the daemon restarts leaves its guest paused | `test_a_call_that_would_cost_the_guest_waits_for_the_daemon` in `tests/test_libvirt_guards.py` |
| [T1025](T1025.md) | 3 | fixed | A withdrawal that times out leaves the resumed guest with no definition | `test_even_if_the_withdrawal_is_answered_too_late` in `tests/test_libvirt_definitions.py` |
| [T1027](T1027.md) | 3 | fixed | After a block commit, `tenure status --guest` omits the image's leases | `test_the_base_of_a_commit_has_its_guests_name` in `tests/test_libvirt_changes.py` |
| [T1028](T1028.md) | 3 | fixed | A guest whose destination dies just as it arrives is not restarted | `test_one_whose_destination_dies_as_it_arrives_is_lost_there` in `tests/test_libvirt_arrivals.py`; `test_even_if_its_destination_dies_as_soon_as_it_runs` in `tests/libvirt/comeback_stories.py` |
| [T1029](T1029.md) | 3 | fixed | A guest never gets a definition if libvirtd hangs for 100 s after its start | `test_it_is_published_however_often_libvirtd_fails_to_answer` in `tests/test_libvirt_definitions.py` |
| [T1040](T1040.md) | 3 | fixed | Status and refusals show a generation that a file's holder was never granted | `test_status_and_refusals_show_the_generation_that_a_files_holder_has` in `tests/test_image_paths.py` |
| [T1041](T1041.md) | 3 | fixed | Status leaves out an image if its host holds another by the same path | `test_status_has_a_row_for_each_image_behind_a_link` in `tests/test_relinked_status.py` |
| [T1061](T1061.md) | 3 | fixed | A rescue whose definition was changed cannot be taken with its image | `test_it_is_taken_with_its_image` in `tests/test_settled_rescues.py` |
| [T1062](T1062.md) | 3 | fixed | A restart of the daemon drops a rescue whose definition was changed | `test_it_outlasts_a_restart_of_the_daemon` in `tests/test_settled_rescues.py` |
| [T1064](T1064.md) | 3 | fixed | A taker that must wait for a second lease ends the rescue, and its guest runs with no definition | `test_a_taker_that_waits_for_another_lease_keeps_the_rescue` in `tests/test_rescue_remainders.py` |
| [T1084](T1084.md) | 3 | fixed | A guest that panics while the daemon restarts is killed, and not rebooted | `test_a_call_that_would_cost_the_guest_waits_for_the_daemon` in `tests/test_libvirt_guards.py` |
| [T1085](T1085.md) | 3 | fixed | A guest that its watchdog or a panic has stopped is booted elsewhere, if the daemon was away then | `test_so_does_one_that_the_guest_has_caused` in `tests/test_libvirt_definitions.py` |
| [T1086](T1086.md) | 3 | fixed | A guest keeps its `<rescue>` if libvirtd hangs just after its start, and cannot be restored later | `test_the_tag_of_a_rescue_is_removed_though_libvirtd_fails_at_first` in `tests/test_libvirt_definitions.py` |
| [T1088](T1088.md) | 3 | fixed | A suspended guest is published again if a second disk stalls, and is booted when its host dies | `test_nor_does_it_get_one_while_the_other_disks_stall` in `tests/test_libvirt_pauses.py` |
| [T1101](T1101.md) | 3 | fixed | A refusal by a file's sharer shows a generation that it was never granted | `test_so_does_a_refusal_by_its_sharer` in `tests/test_image_paths.py` |
| [T1103](T1103.md) | 3 | fixed | An `uncordon` that Ctrl-C has ended lands later, and undoes a newer `cordon` | `test_the_cordon_stays`, `test_the_lost_lease_is_not_forgotten` in `tests/test_interrupted_commands.py` |
| [T1121](T1121.md) | 3 | fixed | A host that keeps being frozen beside a stalled array is never granted a lease | `FrozenBallot.EndsBesideAStalledDiskThoughItsHostKeepsBeingFrozen` in `tools/sim/stories/frozen_ballots_test.cc` |
| [T1140](T1140.md) | 3 | fixed | A failed `tenure run` whose lease ends in a running guest's UUID hangs | `test_libvirtd_is_asked_only_after_a_failure_that_may_have_left_a_start` in `tests/test_started_guests.py` |
| [T1160](T1160.md) | 3 | fixed | A failed job whose lease is named for a running guest's UUID never ends | `test_libvirtd_is_asked_only_after_a_failure_that_may_have_left_a_start` in `tests/test_started_guests.py` |
| [T1162](T1162.md) | 3 | fixed | The revert of a suspended guest kills it, and is refused its own leases | `test_the_revert_of_a_suspended_guest_outwaits_a_long_drain` in `tests/test_libvirt_reservations.py` |
| [T1163](T1163.md) | 3 | fixed | A revert kills its guest if the daemon is away just as the new QEMU starts | `test_the_second_qemu_waits_for_the_daemon`, `test_any_other_start_is_refused_at_once` in `tests/test_libvirt_reservations.py`; `test_a_revert_survives_a_fault_between_its_two_qemus` in `tests/libvirt/offline_stories.py` |
| [U7](U7.md) | 3 | fixed | `tenure doctor` finds no problem on a host that cannot join | `test_settings_that_the_daemon_refuses`, `test_the_address_of_a_disk_that_has_been_replaced` in `tests/test_doctor_settings.py` |
| [U8](U8.md) | 3 | fixed | A disk that holds ext4 is called blank | `test_no_command_calls_a_file_system_blank` in `tests/test_reused_luns.py` |
| [U10](U10.md) | 3 | fixed | Two alerts stay silent | `test_a_host_that_has_no_room_for_long_names_is_at_its_limit`, `test_the_alerts_pass_their_unit_tests` in `tests/test_monitoring.py`; `Ledger.KnowsHowManyEntriesLikeItsOwnWillFit` in `src/protocol/core/ledger_test.cc` |
| [V18](V18.md) | 3 | fixed | After a failed migration, a source with automatic leases can never resume | `test_a_guest_whose_offers_were_used_up_resumes_only_on_the_operators_word` in `tests/test_libvirt_guards.py`; `test_a_source_whose_offer_was_used_up_resumes_once_its_lease_is_plugged_in` in `tests/libvirt/migration_stories.py` |
| [V22](V22.md) | 3 | fixed | A destination that dies in its drain leaves its host refusing requests | `test_a_destination_that_dies_in_its_drain_leaves_its_host_usable` in `tests/test_libvirt_handovers.py` |
| [V26](V26.md) | 3 | fixed | Debian's AppArmor profile keeps libvirtd from running Tenure's programs | `libvirt_under_apparmor` in `tools/qemu/confined.py` |
| [V39](V39.md) | 3 | fixed | A save on a server that squashes root cannot be restored | `test_a_save_that_root_may_not_read_is_restored` in `tests/test_libvirt_images.py` |
| [V48](V48.md) | 3 | fixed | An external snapshot is made of a guest that runs on another host | `test_a_guest_that_is_shut_off_here_gets_no_snapshot_while_it_runs_elsewhere` in `tests/test_libvirt_overwrites.py`; `test_no_external_snapshot_is_made_of_a_guest_that_runs_elsewhere` in `tests/libvirt/offline_stories.py` |
| [V59](V59.md) | 3 | fixed | A guest that arrived paused dies if it migrates on before it has its leases | `test_a_paused_guest_leaves_only_with_offers_of_its_own` in `tests/test_libvirt_devices.py`; `test_so_does_one_whose_leases_have_yet_to_follow` in `tests/libvirt/migration_stories.py` |
| [V70](V70.md) | 3 | fixed | A part of a LUN is written while a guest reads the whole | `test_no_pool_mounts_a_part_of_a_lun_that_a_guest_reads`, `test_a_reader_of_a_whole_and_a_writer_of_a_part_keep_each_other_out` in `tests/test_libvirt_shareable_disks.py` |
| [V76](V76.md) | 3 | fixed | An unplug while the daemon is away keeps the image's leases | `test_an_unplug_waits_for_a_daemon_that_is_away` in `tests/test_libvirt_overwrites.py` |
| [V78](V78.md) | 3 | fixed | A raw copy's target is read as qcow2 | `test_a_raw_copy_ignores_what_its_target_was` in `tests/libvirt/image_stories.py` |
| [V79](V79.md) | 3 | fixed | A guest cannot resume after a disk became `<shareable/>` in its pause | `test_a_guest_resumes_after_its_disk_became_shareable_in_a_pause` in `tests/test_libvirt_shareable_disks.py` |
| [V80](V80.md) | 3 | fixed | A `<shareable/>` disk has no handover lease after a pivot | `test_a_save_just_after_a_shareable_disks_pivot_lacks_no_lease` in `tests/test_libvirt_shareable_disks.py` |
| [V81](V81.md) | 3 | fixed | A read-only disk is held exclusively after a pivot | `test_a_read_only_disk_is_shared_after_its_pivot` in `tests/libvirt/image_stories.py` |
| [V84](V84.md) | 3 | fixed | The next command races the sharing of a read-only disk after its pivot | `test_a_pause_just_after_a_read_only_disks_pivot_keeps_its_offers`, `test_a_save_just_after_it_waits_until_the_disk_is_shared`, `test_an_unplug_just_after_it_leaves_no_share` in `tests/test_libvirt_shareable_disks.py` |
| [V85](V85.md) | 3 | fixed | A migration after a pivot does not drain a `<shareable/>` disk's array | `test_it_gains_the_array_of_a_plug_or_a_copy_before_qemu_does` in `tests/test_libvirt_own_lease.py` |
| [V89](V89.md) | 3 | fixed | A link or a migration gets past the check of a host's own mounts | `test_a_guests_link_to_a_drive_may_lie_outside_dev`, `test_no_guest_arrives_with_a_device_that_this_host_has_mounted` in `tests/test_libvirt_mounted_devices.py` |
| [V90](V90.md) | 3 | fixed | Just after a pivot, a `<shareable/>` disk can lack its handover lease | `test_a_save_just_after_a_shareable_disks_pivot_lacks_no_lease` in `tests/test_libvirt_shareable_disks.py`; `test_a_guest_runs_on_one_host_at_a_time` in `tests/test_libvirt_own_lease.py` |
| [W4](W4.md) | 3 | fixed | Any local user can keep a host from joining, and can get a `nowayout` host reset | `WatchdogProgram.IsNotLockedOutByWhoeverCanReadTheDevicesState` in `src/watchdog/program_test.cc`; `DeviceFacts.ADescriptorThatOnlyNamesTheDeviceIsNoUser`, `ParkingTest.AParkedDeviceIsTakenOverOnceItIsNoLongerBusy` in `src/watchdog/devices/device_test.cc`; `outsiders_at_the_device` in `tools/qemu/nowayout.py` |
| [X60](X60.md) | 3 | fixed | A guest that powers off while libvirtd is down is restarted at its host's death | `test_nor_is_one_that_powered_off_while_libvirtd_was_down` in `tests/libvirt/comeback_stories.py` |
| [X61](X61.md) | 3 | fixed | A sweep and one restore lose all of a cut-off host's guests | `LostLeases.AVersionThatOnlyARestoredDiskHadHidesNoneBeforeIt` in `tools/sim/stories/lost_leases_test.cc` |
| [X90](X90.md) | 3 | fixed | A refused request can take a lost lease that has no definition off the list | `LateReceipt.OfARequestThatWasRefusedLeavesALeaseWithNoDefinitionListed`, `LateReceipt.OfAWinnerThatDiesDuringTheDrainLeavesTheLeaseListed` in `tools/sim/stories/late_receipts_test.cc` |
| [Y2](Y2.md) | 3 | fixed | After every disk is restored, a lone survivor gives no verdict and no lease | `RestoredDisks.LetALoneSurvivorJudgeTheRest` in `tools/sim/stories/restored_together_test.cc` |
| [Z2](Z2.md) | 3 | fixed | Each guest's end asks for the leases of all its images | `test_a_guests_own_processes_and_a_change_of_owner_ask_for_nothing` in `tests/test_libvirt_writes.py`; `test_a_guest_that_leaves_asks_for_no_lease_of_its_images` in `tests/libvirt/write_stories.py` |
| [Z3](Z3.md) | 3 | fixed | A commit from the middle of a chain leaves its file behind | `test_and_remove_a_closed_backing_file_unless_another_guest_reads_it` in `tests/test_libvirt_writes.py`; `test_a_commit_from_the_middle_of_a_chain_removes_its_file` in `tests/libvirt/write_stories.py` |
| [Z4](Z4.md) | 3 | fixed | A start hangs when `swtpm_setup` is refused a TPM's state | `test_a_start_that_would_set_up_that_tpm_again_is_refused` in `tests/libvirt/write_stories.py` |
| [Z20](Z20.md) | 3 | fixed | In a will that is over half full, a refused request can take a lost lease off the list | `FullWill.KeepsALeaseListedWhoseRequestWasRefused`, `FullWill.ListsNoLeaseThatIsHeldThoughItHasNoReceipt`, `FullWill.ListsALeaseAgainWhoseRescueFailed` in `tools/sim/stories/full_wills_test.cc` |
| [Z21](Z21.md) | 3 | fixed | A host that dies just after taking a lost guest's lease leaves the old definition listed | `LateReceipt.ThatIsNeverWrittenLeavesNoOldDefinition` in `tools/sim/stories/late_receipts_test.cc` |
| [Z22](Z22.md) | 3 | no fix possible | An ordinary request for a lost guest's lease can end its definition, though it was not granted | `DeadAsker.ThatWasRefusedLeavesALostGuestItsDefinition` in `tools/sim/open_bugs/dead_askers_test.cc` |
| [Z23](Z23.md) | 3 | fixed | A rescued guest that dies before it hears of its grant stays down | `test_a_guest_that_dies_before_it_hears_of_its_grant_is_tried_elsewhere` in `tests/test_ha.py` |
| [Z93](Z93.md) | 3 | fixed | A rescuer mixes two definitions of one lost guest, and its daemon crashes | `Definitions.OneThatComesToLightDuringARescueIsCopiedAfresh` in `tools/sim/stories/rescues_test.cc` |
| [Z96](Z96.md) | 3 | fixed | A request can go unanswered for over 15 s after its wait has ended | `test_every_request_is_answered_soon_after_its_wait` in `tests/test_past_seeds.py` |
| [A102](A102.md) | 4 | open | A protected LUN stays read-only after another host has made it a physical volume | `test_and_once_it_is_a_physical_volume` in `tests/test_flag_owner.py` |
| [A201](A201.md) | 4 | fixed | After `timers set` under a limit of less than 24 s, a plain maintenance is refused | `MaintainedTimers.StayThoughAClaimUnderThemWouldPassTheLimit` in `tools/sim/stories/maintained_timers_test.cc` |
| [A202](A202.md) | 4 | fixed | If a replacement loses its host and its new disk, the old disk stays out | `Plan.IsTakenBackIfItsHostAndTheNewDiskAreLost` in `tools/sim/stories/replacement_plans_test.cc` |
| [A204](A204.md) | 4 | open | A change in the number of disks can need the operator after three faults | `JointStep.EndsWithNoOperatorThoughAnOldDiskAndANewOneAreDown`, `JointStep.EndsWithNoOperatorAfterAPowerLossWithAnOldDiskDown` in `tools/sim/open_bugs/stuck_changes_test.cc` |
| [A205](A205.md) | 4 | fixed | A disk that joins a running cluster does not get its sector size | `test_a_new_disk_gets_the_sector_size_of_the_others` in `tests/test_replace.py` |
| [A208](A208.md) | 4 | fixed | A `disk add` that comes too late leaves nobody to finish the replacement | `Plan.IsFinishedThoughAnOperatorTriedTooLateToEndIt` in `tools/sim/stories/replacement_plans_test.cc` |
| [A209](A209.md) | 4 | fixed | Beside a restored first disk that 0.5.0 has left open, no host can be upgraded | `AfterAChange.AFirstDiskThatWasRestoredWhileNoHostRanKeepsOutTheNewList` in `tools/sim/stories/after_changes_test.cc` |
| [A210](A210.md) | 4 | fixed | A reload takes a list that has one disk twice | `test_a_reload_with_a_new_disk_in_the_wrong_place_is_refused` in `tests/test_reload_lists.py` |
| [A211](A211.md) | 4 | fixed | A disk that is kept out stays `unverified` after its array restarts | `KeptOutDisk.ShowsAsOkOnceItAnswersAgain` in `tools/sim/stories/after_changes_test.cc` |
| [A303](A303.md) | 4 | open | A drain can send a guest to a host whose will is full | `test_no_guest_is_sent_to_a_host_whose_will_is_full` in `tests/libvirt/drain_stories.py` |
| [A304](A304.md) | 4 | open | A drain that is killed just as a migration begins can let another overfill the destination | `test_so_does_one_that_has_yet_to_reach_its_destination` in `tests/libvirt/drain_stories.py` |
| [A309](A309.md) | 4 | fixed | `tenure drain -- --undefinesource` moves no defined guest | `test_a_drain_leaves_none_behind_though_its_migration_breaks` in `tests/libvirt/old_definition_stories.py` |
| [A411](A411.md) | 4 | fixed | Beside a dead array, a verdict of 0.5.0's stops each lease that names no disk | `HiddenHolders.OfAnOlderReleaseAreNotDrainedForOnADiskThatTheyHadLost` in `tools/sim/stories/hidden_holders_test.cc` |
| [A412](A412.md) | 4 | fixed | Beside a dead array, an old doubt bars each offer once its presenter's daemon restarts | `HiddenHolders.BarNoLaterOfferThoughItsPresenterHasRestarted` in `tools/sim/stories/hidden_holders_test.cc` |
| [A413](A413.md) | 4 | open | Beside a dead array, an ID that was reused under 0.5.0 stops each lease that names no disk | `HiddenTakers.OfAnOlderReleaseHoldUpNoLeaseOnceTheirIdHasAnHeir` in `tools/sim/open_bugs/hidden_takers_test.cc` |
| [A414](A414.md) | 4 | fixed | A doubt keeps a guest down whose image is known to be on a sound array | `HiddenHolders.HoldUpNoTakerOfAnImageThatIsKnownToBeElsewhere`, `HiddenHolders.AreDrainedForOnEachDiskThatATakerNames` in `tools/sim/stories/hidden_holders_test.cc`; `test_a_guest_that_waits_for_an_array_holds_up_no_other` in `tests/test_ha.py` |
| [A502](A502.md) | 4 | open | Connections that keep breaking in mid-pulse, each within 2 s of the last, get the host reset | `AimedBreaks.ResetNoHost` in `tools/sim/open_bugs/aimed_breaks_test.cc`; `UnluckyDraws.ResetNoHostInAMinuteOfBreaks` in `tools/sim/open_bugs/unlucky_draws_test.cc` |
| [A503](A503.md) | 4 | fixed | A daemon that takes over does not renew while a write to its folder hangs | `test_a_new_daemon_renews_while_a_write_to_its_folder_hangs` in `tests/test_stalled_starts.py` |
| [A506](A506.md) | 4 | open | On disks that take up to 12 s for a write, a host may fail to leave | `SlowestLeaves.EndWithinAFenceTime` in `tools/sim/open_bugs/slowest_leaves_test.cc` |
| [A509](A509.md) | 4 | open | With the cache, a daemon that returns late beside a stalled and a crowded array can be reset | `CrowdedCaches.LeaveRoomForEveryLateReturn` in `tools/sim/open_bugs/crowded_caches_test.cc` |
| [A512](A512.md) | 4 | open | With a cache, hosts that reboot beside one survivor can take over 5 s to join | `UnluckyDraws.LetEveryHostJoinBesideASurvivorInFiveSeconds` in `tools/sim/open_bugs/unlucky_draws_test.cc` |
| [A513](A513.md) | 4 | open | Beside a stalled array, a verdict's slack makes a failover up to 3 s late | `UnluckyDraws.MoveALeaseOnTimeBesideAStalledArray` in `tools/sim/open_bugs/unlucky_draws_test.cc` |
| [A615](A615.md) | 4 | fixed | After a restart of `lvmlockd`, an older report keeps deactivated volumes locked | `test_an_older_report_keeps_no_volume_locked` in `tests/test_lvm_changes.py` |
| [A616](A616.md) | 4 | open | After any maintenance, a node that died before it cannot be fenced | `DeadNodes.CanBeFencedAfterAMaintenanceOfDisksThatWereNotRestored` in `tools/sim/open_bugs/after_maintenance_test.cc` |
| [B1](B1.md) | 4 | fixed | Hosts that boot together can get a host reset that needs a very narrow array | `SlowJoins.LeaveRoomOnANarrowerDisk` in `tools/sim/stories/slow_joins_test.cc` |
| [D37](D37.md) | 4 | no fix possible | A grant can make the removal of an idle device fail | `test_a_grant_opens_no_device_that_nobody_has_open` in `tests/alone/test_page_cache.py`; `test_the_grant_of_an_image_opens_no_other_device` in `tests/alone/test_page_cache.py`; `open_volume` in `tools/san/open_images.py` |
| [E2](E2.md) | 4 | fixed | One slow disk of three puts a failover off by up to 4.5 s | `OneSlowDisk.HardlyDelaysAFailover` in `tools/sim/stories/one_slow_disk_test.cc` |
| [E4](E4.md) | 4 | fixed | With rare renewals, a failover is up to 9 s late if an array was lost just before the death | `RareWitnesses.CostOnlyAnExpiryIfAnArrayWasLostJustBeforeTheDeath` in `tools/sim/stories/lone_witnesses_test.cc` |
| [F1](F1.md) | 4 | fixed | A host that joins just after a restore can be reset when it loses a second disk | `RestoredJoins.RenewOnThatDiskWithAnySeed` in `tools/sim/stories/restored_joins_test.cc` |
| [G2](G2.md) | 4 | fixed | On arrays that take 0.2 s, one death holds up the whole fleet's starts and migrations | `test_one_death_on_slow_but_idle_arrays_holds_up_no_start_or_migration` in `tests/slow/test_crowded_arrays.py`; `IoQueueTest.NothingGivesWayOnceAPauseHasShownThatTheDiskHasNoQueue` in `src/protocol/io/io_queue_test.cc` |
| [G6g](G6g.md) | 4 | fixed | A daemon that crashes while DNS is down cannot resume, and its host is reset | `test_a_crashed_daemon_needs_no_name_server` in `tests/test_restart_routes.py` |
| [G6h](G6h.md) | 4 | open | One running host that is moved to old snapshots stops every host's acquires | `OldSnapshots.OfOneRunningHostStopNobodyElse` in `tools/sim/open_bugs/unseen_hosts_test.cc` |
| [G6i](G6i.md) | 4 | fixed | An ID with a bad door cannot be claimed while another disk is down | `ShortOfADisk.AnIdWithABadDoorIsClaimed`, `ShortOfADisk.ABadDoorIsNotRewrittenIfALaterClaimMayHaveClosedIt` in `tools/sim/stories/short_of_a_disk_test.cc` |
| [H9](H9.md) | 4 | fixed | A disk stays stale for a fence time after a late admission | `Admission.ThatIsLateDoesNotPutOffTheDisksRecovery` in `tools/sim/stories/late_admission_test.cc` |
| [H11](H11.md) | 4 | fixed | A roll call that can no longer succeed holds up a host's ballots | `ShortOfADisk.ARollCallOfBrokenConnectionsIsNotWaitedFor` in `tools/sim/stories/short_of_a_disk_test.cc` |
| [H12](H12.md) | 4 | fixed | A host stays blind after a stalled array answers again | `StalledDisks.EndBlindTrustWhenTheyAnswerAgain` in `tools/sim/stories/stalled_disks_test.cc` |
| [H13](H13.md) | 4 | fixed | Each ballot waits a second for a hung array that alone has a dead host's area | `StalledDisks.AreNotAwaitedByEveryBallot` in `tools/sim/stories/stalled_disks_test.cc` |
| [H14](H14.md) | 4 | fixed | A paused array puts off a failover on another by a second | `AndAPausedArrayDoNotPutOffAFailover` in `tools/sim/stories/hung_lookouts_test.cc` |
| [H16](H16.md) | 4 | open | A host that loses its claim of an ID just as an array hangs is reset | `StuckClaims.AHostThatLosesItsClaimIsNotReset` in `tools/sim/open_bugs/stuck_claims_test.cc` |
| [H17](H17.md) | 4 | fixed | A wait runs late if the daemon freezes as the request arrives | `Answers.AWaitCountsFromWhenTheDaemonTakesTheRequest` in `tools/sim/stories/answers_test.cc` |
| [H18](H18.md) | 4 | fixed | A write that a joiner sent before it armed gets it reset | `StuckClaims.AClaimThatFailsDoesNotWaitForAnEarlierWriteOfTheMarks` in `tools/sim/stories/stuck_claims_test.cc` |
| [H22](H22.md) | 4 | fixed | One failed write loses a claim of an ID, and an array that hangs then resets the host | `StuckClaims.AHostWhoseWriteToASecondDiskFailsIsNotReset` in `tools/sim/stories/stuck_claims_test.cc` |
| [H30](H30.md) | 4 | fixed | Beside a slow array, a reloaded fleet grants nothing for longer than it did | `SlowReloads.GrantAgainSoon` in `tools/sim/stories/slow_reloads_test.cc` |
| [H36](H36.md) | 4 | fixed | Blind joiners crowd out a daemon of 0.2.0 that needs the slow array | `test_every_program_says_what_to_run_and_writes_nothing` in `tests/test_upgrade.py` |
| [H60](H60.md) | 4 | fixed | A daemon that has crashed several times on slow disks can be reset at its next crash | `SpentRings.LeaveASlotForADaemonThatCrashesAgainMuchLater` in `tools/sim/stories/spent_rings_test.cc` |
| [K17](K17.md) | 4 | fixed | With one array down, a restart of a second stops every lease with default image disks until the first returns | `OneArrayDown.ANewNameIsGrantedAfterASecondRestarts`, `OneArrayDown.AReloadOfEveryDaemonCostsSeconds`, `StatusFromTheDisks.CallsNoLeaseFreeThatADiskHasForgotten` in `tools/sim/stories/one_array_down_test.cc` |
| [K18](K18.md) | 4 | fixed | A dead host that had lost one path fails over late if another array dies | `SecondPaths.CostOnlyAnExpiryThoughAWitnessDies` in `tools/sim/stories/second_paths_test.cc` |
| [K19](K19.md) | 4 | fixed | On arrays that churn overloads, a failover takes over 90 s | `test_leases_move_in_about_a_minute_on_arrays_that_churn_overloads` in `tests/slow/test_busy_fleets.py` |
| [K20](K20.md) | 4 | fixed | One paused or far array slows every acquire | `Laggards.APausedArrayCostsNoWaitAfterTwoSeconds`, `FarArray.CostsNoRoundTripOnceADeadHostHasItsVerdict` in `tools/sim/stories/laggards_test.cc` |
| [K21](K21.md) | 4 | fixed | Acquires are many times slower when every host has hundreds of leases | `test_an_acquire_is_as_quick_among_dense_hosts` in `tests/slow/test_busy_fleets.py` |
| [K22](K22.md) | 4 | open | When many hosts die and all the others race for their leases, the failover is late | `test_they_move_within_3_s_of_a_single_failover` in `tests/slow/test_busy_fleets.py` |
| [K103](K103.md) | 4 | fixed | `disk repair` waits out a probation while its peers are reset | `ForcedWaits.HoldUpNoRepairByANewcomer` in `tools/sim/stories/forced_waits_test.cc`; `OldCopies.LetNoNewcomerBeginASecondRepair` in `tools/sim/stories/first_hosts_test.cc` |
| [K107](K107.md) | 4 | open | A repair waits for its own host, if that is cut off or frozen | `test_a_soak_repairs_its_disks_in_time` in `tests/slow/test_full_soaks.py` |
| [K108](K108.md) | 4 | open | Guests restart late after the whole fleet loses power | `test_a_fleet_that_loses_power_runs_its_guests_in_time_three_times` in `tests/slow/test_mass_restarts.py` |
| [K116](K116.md) | 4 | open | With a disk lost, two bad slots in a dead host's ring give it no verdict | `TwoBadSlots.LetLeasesMoveWhileADiskIsLost` in `tools/sim/open_bugs/late_verdicts_test.cc`; `VotedOut.TwoBadSlotsDelayNoFailover` in `tools/sim/stories/voted_out_test.cc` |
| [K121](K121.md) | 4 | open | A full cluster cannot grow while an array is down, and the seeds were eased for that | `MissingArray.KeepsNoHostFromTheFirstIdBehindAGate` in `tools/sim/open_bugs/missing_arrays_test.cc`; `VotedOut.AHostCanBeTheFirstBehindAGate` in `tools/sim/stories/voted_out_test.cc` |
| [K131](K131.md) | 4 | open | Some promises were weakened to fit the code | `LoneNewcomer.IsGrantedALongDeadHoldersLeaseAtOnce` in `tools/sim/open_bugs/lone_newcomers_test.cc` |
| [K501](K501.md) | 4 | fixed | With a long `--drain`, the loss of one array resets a host whose disks were all `ok` | `KeptMargins.AnHeirCallsNoDiskOkThatItCannotRenewOn` in `tools/sim/stories/kept_margins_test.cc` |
| [K502](K502.md) | 4 | fixed | A host with a coarse watchdog is reset if it starts while the arrays hold writes | `KeptMargins.AJoinerWithACoarseChipOutlastsHeldWrites` in `tools/sim/stories/kept_margins_test.cc` |
| [K503](K503.md) | 4 | fixed | A reload forgets a slow array's longer span, so a stall of under 30 s resets the host | `KeptMargins.ARestartKeepsTheSpanOfSlowArrays` in `tools/sim/stories/kept_margins_test.cc` |
| [K504](K504.md) | 4 | fixed | A 3 s pause during a takeover lets a 29.7 s stall reset every survivor | `KeptMargins.APauseDuringATakeoverCostsNoneOfAStall` in `tools/sim/stories/kept_margins_test.cc` |
| [K505](K505.md) | 4 | fixed | With an array down, a reload starts a failover's wait again | `ForcedWaits.DoNotBeginAgainAsTheSurvivorsRestartByTurns` in `tools/sim/stories/forced_waits_test.cc`; `OneArrayDown.ReloadsTakeNoTurnsBehindAHostThatHasJustDied` in `tools/sim/stories/one_array_down_test.cc` |
| [K506](K506.md) | 4 | fixed | A healthy host cannot be fenced on arrays that take 2 s | `OrderOutcomes.AHostOnSlowArraysObeys` in `tools/sim/stories/order_outcomes_test.cc` |
| [K507](K507.md) | 4 | fixed | A release of many shares of one lease stalls the daemon until its host is reset | `test_a_release_of_many_shares_of_one_lease_is_no_more_work_than_of_many_leases` in `tests/test_user_limits.py` |
| [K508](K508.md) | 4 | fixed | 200 `tenure lost` at once take 6 GiB, and reset a `quick` host | `test_roots_lists_of_lost_leases_count_as_open_reports` in `tests/test_user_limits.py` |
| [K509](K509.md) | 4 | fixed | On slow arrays, a hang of 9.8 s resets a host | `KeptMargins.SlowArraysCostNoneOfAHang` in `tools/sim/stories/kept_margins_test.cc` |
| [K510](K510.md) | 4 | fixed | When many holders end together, their leases move late | `SharedWait.ServesAllThatAskedBeforeItBeganAndNoOthers` in `src/daemon/holders/shared_wait_test.cc` |
| [K511](K511.md) | 4 | fixed | After many holders have ended together, the idle daemon keeps up to 187 MiB | `test_holders_that_end_together_leave_no_heaps_behind` in `tests/test_user_limits.py` |
| [K512](K512.md) | 4 | fixed | A rescued lease that is named for its image sits out its whole wait | `test_a_rescue_that_is_named_for_its_image_is_taken_at_once` in `tests/test_rescues.py` |
| [K631](K631.md) | 4 | fixed | With the cache, a slow array and a lost path made a failover take a minute | `NeededFarDisk.LeavesAFailoverWithinItsPromise` in `tools/sim/stories/large_formats_test.cc` |
| [K632](K632.md) | 4 | open | After a power loss with an array down, a format for 2,000 grants later than one for 960 | `LargeFormat.GrantsAsSoonAfterAPowerLossWithAnArrayDown` in `tools/sim/open_bugs/large_power_losses_test.cc` |
| [K633](K633.md) | 4 | fixed | Small guests spread over every host, and a large one stays off though all would fit | `Fleet.SmallGuestsLeaveRoomForLargeOnes` in `src/ha/fleet_test.cc` |
| [K634](K634.md) | 4 | fixed | A guest that is still listed from an earlier death delays the next restart by 10 s | `Fleet.WhatIsLeftOfAnEarlierDeathDelaysNoRestart`, `Placer.AnEstateThatIsBackAfterAFailedStartIsNoNewDeath` in `src/ha/fleet_test.cc` |
| [K764](K764.md) | 4 | fixed | A new lock disk stays read-only on every other host | `test_a_luns_flag_goes_on_every_host_once_it_is_a_lock_disk` in `tests/test_flag_owner.py` |
| [K782](K782.md) | 4 | fixed | A guest is restarted beside a paused guest of its group | `Placement.APausedGuestKeepsItsGroupAway` in `src/ha/placement_test.cc` |
| [K801](K801.md) | 4 | fixed | The Kubernetes controller resets healthy nodes as an outage of the network ends | `test_a_node_gets_its_whole_time_after_an_outage_that_a_call_sat_out`, `test_a_call_that_fails_or_ends_late_counts_as_an_outage` in `tests/test_kubernetes_controller.py` |
| [K802](K802.md) | 4 | fixed | After a short stall, Pacemaker does not fence a dead node for 15 minutes | `test_the_agent_lists_the_nodes_through_a_stall` in `tests/test_certain_fences.py` |
| [K803](K803.md) | 4 | fixed | Two nodes can reset each other | `CertainFences.OfEachOtherResetOnlyOneHost` in `tools/sim/stories/certain_fences_test.cc` |
| [K804](K804.md) | 4 | fixed | A host of 0.4.1 that boots during `disk add` is let in, and then reset | `AfterAChange.HasBegunNoOlderHostCanJoin` in `tools/sim/stories/after_changes_test.cc` |
| [K805](K805.md) | 4 | fixed | An array that fails during a cold start delays the first grant by a fence time | `ColdStarts.AwaitNoSweepForAnArrayThatHasStalledMeanwhile` in `tools/sim/stories/cold_stalls_test.cc` |
| [K811](K811.md) | 4 | open | One array's death stops all grants for as long as a heavy load lasts | `test_the_loss_of_an_array_stops_no_load_that_the_fleet_was_carrying` in `tests/slow/test_fleet_limits.py` |
| [K812](K812.md) | 4 | open | Beside a dead array, hosts make their own gaps, and a death then stops grants | `test_free_leases_are_granted_while_a_host_is_dead` in `tests/test_dead_arrays.py` |
| [K813](K813.md) | 4 | open | With one array down and the others under 0.25 s, a failover takes 79 s | `test_a_failover_takes_a_minute_at_most` in `tests/test_dead_arrays.py` |
| [K814](K814.md) | 4 | open | With one array dead, a stall of 15 s gets free leases refused | `test_a_stall_beside_a_dead_array_gets_no_free_lease_refused` in `tests/slow/test_fleet_limits.py` |
| [K815](K815.md) | 4 | open | After 2,000 hosts lose power, their leases are back only after 204 s | `test_two_thousand_hosts_have_their_leases_two_minutes_after_a_power_loss` in `tests/slow/test_fleet_limits.py` |
| [L4](L4.md) | 4 | fixed | With no fault at all, a handover from an idle host stalls until its next renewal | `DoubtedGivers.AnIdleHostThatOffersTwoLeasesHandsOverAtOnce`, `DoubtedGivers.AnIdleHostThatOffersOneLeaseAndReleasesAnotherHandsOverAtOnce`, `DoubtedGivers.AnOldOfferIsTakenAtOnceWhenTheFenceTimeIsUnderTwoRenewals` in `tools/sim/stories/doubted_givers_test.cc` |
| [L11](L11.md) | 4 | open | While a host cannot drain for a holder that ended, its readers and handovers of that lease wait for disks that they do not need | `OwnStrays.HoldUpNoReaderThatNeedsOtherDisks`, `OwnStrays.HoldUpNoHandoverThatNeedsOtherDisks` in `tools/sim/open_bugs/own_strays_test.cc` |
| [L14](L14.md) | 4 | fixed | A handover waits for a claim that rests on one disk of three | `RestingClaims.DoNotRestOnOneDiskOfThree` in `tools/sim/stories/resting_claims_test.cc` |
| [L15](L15.md) | 4 | fixed | A reader waits for the verdict on a host that has no share | `ReadersPastAWriter.AwaitNoVerdictOnASilentHostThatHasNoShare` in `tools/sim/stories/readers_past_a_writer_test.cc` |
| [L18](L18.md) | 4 | fixed | A call for all or none runs twice as far past its wait | `Together.BeginsNoSecondAttemptAfterItsWait` in `tools/sim/stories/together_test.cc` |
| [L28](L28.md) | 4 | fixed | A handover can take over half a second on healthy disks | `RestingClaims.DoNotRestOnOneOfTwoDisksThatWereSlow` in `tools/sim/stories/resting_claims_test.cc` |
| [L31](L31.md) | 4 | fixed | A disk that is wiped while a replaced one waits to vote resets hosts | `BadSlots.KeepNoNewDiskFromVoting` in `tools/sim/stories/bad_slots_test.cc` |
| [L33](L33.md) | 4 | fixed | A host with no ID is reset for a notice that it sends to an array whose writes hang | `StuckPosts.AHostWithNoIdWritesNoNoticeToAnArrayWhoseWritesHang` in `tools/sim/stories/stuck_claims_test.cc` |
| [M1](M1.md) | 4 | fixed | A failover crawls if the verdict's giver cannot reach the image's slow array | `test_a_bystander_that_lacks_the_slow_image_disk_does_not_delay_the_failover` in `tests/test_late_failovers.py` |
| [M7](M7.md) | 4 | fixed | A read that has waited long waits as long again before it passes over a hung disk | `ShortOfADisk.AReadThatHasWaitedLongSoonPassesOverAHungDisk` in `tools/sim/stories/short_of_a_disk_test.cc` |
| [M8](M8.md) | 4 | fixed | A host that joins just after a restore never renews on that disk | `ShortOfADisk.AHostThatJoinsJustAfterARestoreRenewsOnThatDisk` in `tools/sim/stories/short_of_a_disk_test.cc` |
| [M20](M20.md) | 4 | fixed | AppArmor logs a denial each time that libvirtd changes a guest's profile | `libvirt_under_apparmor` in `tools/qemu/confined.py` |
| [N3](N3.md) | 4 | fixed | A claim that gives way to a takeover holds up a handover | `RestingClaims.HoldUpNoHandover` in `tools/sim/stories/resting_claims_test.cc`; `LameBallots.DoNotGiveWayOnceTheyHaveSeenAnOffer` in `tools/sim/stories/lame_ballots_test.cc` |
| [N6](N6.md) | 4 | fixed | The soak resets hosts needlessly | `PulseCosts.ASlowSpellIsNoReasonToRideOutLessOfAStallOrAHang`, `PulseCosts.NorIsAWriteThatFailedDuringThatSpell`, `PulseCosts.FewHostsSurveyADiskThatSlowsDownJustAfterAnotherStalls` in `tools/sim/stories/pulse_costs_test.cc` |
| [N7](N7.md) | 4 | open | In the soak, some leases are not held again by the next calm | `test_a_soak_recovers_by_each_calm` in `tests/slow/test_full_soaks.py` |
| [N8](N8.md) | 4 | open | In the soak, the daemons' memory grows | `test_a_soak_keeps_its_memory_flat` in `tests/slow/test_full_soaks.py` |
| [N10](N10.md) | 4 | fixed | One damaged sector near the start of a disk stops every maintenance | `Maintenance.TellsDamageNearTheStartOfADiskFromOtherData` in `tools/sim/stories/maintenance_test.cc` |
| [N11](N11.md) | 4 | fixed | A handover under random faults is late | `RestingClaims.HoldUpNoHandover` in `tools/sim/stories/resting_claims_test.cc` |
| [O0](O0.md) | 4 | fixed | The soak resets 770 hosts, as a replaced disk is still empty when another dies | `Repair.OutlastsAStallOfTheOtherDisksAsItPostsItsMarks`, `Repair.FillsADistantDiskSeveralWritesAtATime` in `tools/sim/stories/repairs_test.cc`; `test_each_check_can_fail` in `tests/test_soak.py` |
| [O1](O1.md) | 4 | fixed | NBD probes starve the host's own pulse | `NbdDiskTest.AnAbortCostsASlowServerFewProbes` in `src/platform/disks/nbd_disk_test.cc` |
| [O2](O2.md) | 4 | fixed | A pulse waits behind its host's own work | `test_a_pulse_does_not_wait_behind_its_hosts_own_work` in `tests/slow/test_crowded_arrays.py` |
| [O3](O3.md) | 4 | fixed | One read of the table can reset its host on a fair array | `FairArrays.ResetNobodyAsLoadBeginsOnALargeTable` in `tools/sim/stories/fair_arrays_test.cc` |
| [O4](O4.md) | 4 | fixed | A dead host's leases do not move when every peer races on full arrays | `test_leases_move_in_a_minute_when_every_peer_races_on_full_arrays` in `tests/slow/test_crowded_arrays.py` |
| [O5](O5.md) | 4 | open | Within the limits for slow disks, a failover can be late or never come | `test_leases_move_while_one_array_is_down_and_a_slow_one_restarts_each_minute`, `test_leases_move_in_a_minute_on_arrays_with_the_least_capacity` in `tests/test_late_failovers.py`; `test_every_failover_on_failing_arrays_meets_its_target` in `tests/slow/test_sick_rows.py`; `VotedOut.LeasesMoveThoughASlowArrayRestartsEachMinute` in `tools/sim/stories/voted_out_test.cc`; `test_two_slow_arrays_delay_no_failover_whatever_the_draw` in `tests/test_overload.py` |
| [O6](O6.md) | 4 | fixed | A large read starts again after each error, so hosts are slow to join | `test_a_second_of_errors_each_minute_does_not_double_a_join` in `tests/test_late_joins.py`; `test_hosts_join_though_errors_break_into_their_long_reads` in `tests/slow/test_crowded_arrays.py` |
| [O7](O7.md) | 4 | open | After arrays or daemons restart, the fleet fills the arrays with its checks | `test_the_fleet_leaves_room_on_arrays_that_have_just_restarted` in `tests/slow/test_crowded_arrays.py`; `test_starved_arrays_meet_their_targets` in `tests/slow/test_sick_rows.py` |
| [O8](O8.md) | 4 | fixed | A takeover gives way to itself | `test_a_takeover_does_not_give_way_to_itself` in `tests/slow/test_crowded_arrays.py` |
| [O9](O9.md) | 4 | open | Hot leases collapse on full arrays | `test_hot_leases_keep_moving_on_full_arrays` in `tests/slow/test_crowded_arrays.py`; `test_a_row_meets_its_targets` in `tests/test_overload.py` |
| [O10](O10.md) | 4 | open | A guest's backlog on an array that serves hosts by turns resets its host | `GuestBacklogs.ResetNoHost` in `tools/sim/open_bugs/guest_backlog_test.cc`; `test_a_short_backlog_does_not_reset_its_host` in `tests/slow/test_guest_backlog.py` |
| [O11](O11.md) | 4 | no fix possible | When hosts lose an array, the waiters for a hot lease each wait for it in turn | `test_a_row_meets_its_targets[hot-split-fifo]`, `test_a_hot_lease_is_slow_in_a_split_only_until_each_host_has_noticed` in `tests/test_overload.py`; `EveryDisk.TheWaitsOfALeasesRivalsForASilentDiskOverlap` in `tools/sim/stories/every_disk_test.cc` |
| [O12](O12.md) | 4 | fixed | On overloaded arrays with fair queues, a failover can take 90 s | `FairArrays.LetNoOverloadDelayAFailover` in `tools/sim/stories/storms_test.cc` |
| [O13](O13.md) | 4 | fixed | On slow arrays with bouts of errors, a failover is later than in 0.2.0 | `test_a_row_meets_its_targets` in `tests/test_overload.py` |
| [O14](O14.md) | 4 | fixed | Hundreds of daemons on one kernel stall their first grants | `test_a_second_cold_start_meets_its_target` in `tests/slow/test_leftover_cgroups.py` |
| [P3](P3.md) | 4 | no fix possible | One dead array stops the failover of every lease and election that names no image disks | `UnmappedLeases.MoveWhileAnotherArrayIsDown` in `tools/sim/open_bugs/unmapped_leases_test.cc`; `test_one_map_lets_a_lease_move_while_another_array_is_lost` in `tests/test_lease_states.py` |
| [P4](P4.md) | 4 | fixed | Under overload, real hosts take over 100 s to move a dead host's leases | `test_leases_move_when_every_peer_races_and_churn_fills_the_arrays` in `tests/slow/test_real_overload.py` |
| [P5](P5.md) | 4 | open | With one array down, a restart of a second stops all grants for a fence time | `test_grants_go_on_when_a_second_array_restarts`, `test_a_failover_is_on_time_when_a_second_array_restarts` in `tests/test_late_failovers.py`; `VotedOut.ARestartDelaysNoNewName`, `VotedOut.ARestartDelaysNoFailover` in `tools/sim/stories/voted_out_test.cc` |
| [P6](P6.md) | 4 | fixed | A restart of every daemon starts a failover's clock again | `RestartedLookouts.KeepTheirClocksOnADeadHost` in `tools/sim/stories/restarted_lookouts_test.cc` |
| [P8](P8.md) | 4 | fixed | Waiters on a hot lease starve when hosts reach different majorities | `HotLease.EveryWaiterHasItsTurnWhenHostsReachDifferentMajorities` in `tools/sim/stories/hot_lease_test.cc` |
| [P11](P11.md) | 4 | fixed | A failover is up to 4 s late if the verdict's giver cannot reach the image's array | `test_a_failover_is_on_time_when_each_host_lacks_one_array` in `tests/test_late_failovers.py`; `BystanderThatLacksADisk.DelaysNoFailover` in `tools/sim/stories/wiped_drains_test.cc` |
| [P21](P21.md) | 4 | fixed | With a long `drain`, a stall soon after two errors resets a host early | `RationedSlots.LeaveAHostItsMarginForAStall` in `tools/sim/stories/long_drains_test.cc` |
| [P22](P22.md) | 4 | fixed | Status from the disks calls a working cluster unavailable on arrays that take over 1.5 s | `test_a_machine_that_has_not_joined_reads_the_slowest_disk_that_hosts_use` in `tests/test_status.py` |
| [P23](P23.md) | 4 | fixed | With rare renewals, a failover on split paths is up to 9 s late | `RareWitnesses.CostAFailoverOnlyAnExpiry` in `tools/sim/stories/lone_witnesses_test.cc` |
| [P24](P24.md) | 4 | fixed | With short timers, a host takes twice as long as in 0.3.0 to notice snapshots | `YoungSnapshots.AreNoticedAfterFourSecondsThoughTheDisksWereSlowLately`, `YoungSnapshots.AreNoticedAfterTwoRenewalsOfTheOnlyPeer` in `tools/sim/stories/young_snapshots_test.cc` |
| [P26](P26.md) | 4 | fixed | A failover is some seconds late if the dead host lacked one array and another is very slow | `LateFailovers.AreLateByNoMoreThanTheSlowDisksLatency` in `tools/sim/stories/late_failovers_test.cc` |
| [Q3](Q3.md) | 4 | no fix possible | A restart of a cluster's only disk starts a failover's wait again | `OnlyDisk.DelaysNoFailoverPastAMinuteByARestart` in `tools/sim/open_bugs/only_disks_test.cc` |
| [R50](R50.md) | 4 | fixed | Status from the disks shows no host as cordoned | `test_a_cordoned_host_keeps_its_leases_and_takes_no_more` in `tests/test_cordons.py` |
| [R51](R51.md) | 4 | fixed | A bad sector among the cordons is never mended if it lists nobody | `test_an_unreadable_bucket_is_mended_though_it_lists_nobody` in `tests/test_cordons.py` |
| [R142](R142.md) | 4 | open | A writer of another file system's file can keep an image if neither file shows a time of birth of its own | `test_nor_does_it_if_the_image_shows_no_time_of_birth` in `tests/test_image_writers.py` |
| [R161](R161.md) | 4 | open | While an array is down, a command that used an unrelated storage server keeps its lease | `test_or_an_unrelated_file_server` in `tests/test_uncovered_writers.py` |
| [R200](R200.md) | 4 | fixed | A sweep of the wills is tried again up to two minutes after it could succeed | `LostLeases.AGrantWaitsForTheSweepSoThatItsHostMayDie` in `tools/sim/stories/lost_leases_test.cc` |
| [R201](R201.md) | 4 | open | With a slow array, a failover is late | `SlowSecondPaths.DelayNoImageOnAnotherArray`, `OneVerySlowDisk.HardlyDelaysAFailover` in `tools/sim/open_bugs/slow_second_paths_test.cc`; `LateFailovers.AreLateByNoMoreThanTheSlowDisksLatency` in `tools/sim/stories/late_failovers_test.cc` |
| [R202](R202.md) | 4 | open | A join waits over a minute if one array stalls and another restarts | `StalledJoins.EndWithinAFenceTimeOfASecondArraysRestart` in `tools/sim/open_bugs/stalled_joins_test.cc`; `VotedOut.ARestartDelaysNoJoin` in `tools/sim/stories/voted_out_test.cc` |
| [R203](R203.md) | 4 | fixed | A verdict that needs a very slow disk comes only by luck | `SlowJoins.MissNoEpochOrGenerationThatOnlyTheSlowDiskShows` in `tools/sim/stories/slow_joins_test.cc` |
| [R204](R204.md) | 4 | open | With an array down, a restart of every survivor's daemon at once starts a failover's wait again | `LoneSurvivor.LosesNoTimeByARestartWhileAnArrayIsDown` in `tools/sim/open_bugs/lone_restarts_test.cc`; `VotedOut.ALoneSurvivorsRestartCostsNoMoreThanWithEveryArray` in `tools/sim/stories/voted_out_test.cc` |
| [R220](R220.md) | 4 | open | Some stories miss their limits on other seeds | `OtherDraws.LeaveAFailoverBesideASlowDiskWithinItsPromise` in `tools/sim/open_bugs/other_draws_test.cc` |
| [R221](R221.md) | 4 | open | When 500 hosts boot on slow arrays, the last few take over two minutes to join | `test_a_fleet_boots_on_slow_arrays_within_two_minutes` in `tests/slow/test_slow_boots.py` |
| [R222](R222.md) | 4 | fixed | With a cache, hundreds of hosts that reboot are slow to find the few that did not | `LoneSurvivors.AreSoonHeardByALargeFleetWithACache`, `LoneSurvivors.LetAFewHostsWithACacheJoinInFiveSeconds` in `tools/sim/stories/first_hosts_test.cc` |
| [R223](R223.md) | 4 | fixed | A disk that is lost in a host's first two seconds cannot be repaired by it in time | `EarlyRepairs.WaitForNoProbation`, `EarlyRepairs.NeedAWordOnMostDisks` in `tools/sim/stories/early_repairs_test.cc` |
| [R241](R241.md) | 4 | open | While a disk is down, a bad record of a dead host holds up acquires until its verdict | `BadRecords.HoldUpNoAcquireBeforeTheVerdict` in `tools/sim/open_bugs/bad_records_test.cc`; `VotedOut.ADeadHostsBadRecordHoldsUpNoAcquire` in `tools/sim/stories/voted_out_test.cc` |
| [R242](R242.md) | 4 | open | A host that has just started cannot repair a disk in time unless peers vouch for the others | `EarlyRepairs.WaitForNoProbationThoughEveryPeerLacksTheSameDisk` in `tools/sim/open_bugs/first_hosts_test.cc` |
| [R273](R273.md) | 4 | open | A host that keeps being frozen beside a stalled array holds up peers for 20 s | `StutteringHost.KeepsNoHealthyPeerFromAFreeLease` in `tools/sim/open_bugs/stuttering_hosts_test.cc` |
| [R300](R300.md) | 4 | open | Daemons that keep being killed in mid-pulse, each within 2 s of its start, get the host reset | `AimedKills.ResetNoHost` in `tools/sim/open_bugs/aimed_kills_test.cc` |
| [R301](R301.md) | 4 | open | While one array hangs, a restart of a second stops new leases for up to 70 s | `AHungArray.DelaysANewNameNoMoreThanADeadOne` in `tools/sim/open_bugs/late_verdicts_test.cc`; `VotedOut.ARestartDelaysNoNewName` in `tools/sim/stories/voted_out_test.cc` |
| [R302](R302.md) | 4 | open | In a large fleet, a witness that dies delays the failover of a host that had lost a path | `DeadWitnesses.DelayNoFailoverInALargeFleet` in `tools/sim/open_bugs/late_verdicts_test.cc` |
| [R303](R303.md) | 4 | fixed | With `--fence` and a long `--drain`, a stall soon after two errors resets a host early | `FixedFences.LeaveAHostItsMarginAfterTwoErrors` in `tools/sim/stories/fixed_fences_test.cc` |
| [R320](R320.md) | 4 | fixed | Long after two restores, a new daemon can take both disks for snapshots, and its host is reset | `OldRestores.MakeNoDiskLookUnsharedToANewDaemon` in `tools/sim/stories/old_restores_test.cc` |
| [R321](R321.md) | 4 | fixed | Over NBD, a host spends a needless round trip before it renews after an outage | `NbdDiskTest.AFirstRequestWaitsForNoProbe`, `NbdDiskTest.AfterErrorsOnlyTheIdleConnectionMustAnswer` in `src/platform/disks/nbd_disk_test.cc` |
| [R322](R322.md) | 4 | fixed | On arrays that are merely busy, hosts ride out 4 s less while another is down, or after an error | `BusyArrays.LetHostsRideOutACutOrAHangWhileTheThirdIsDown`, `BusyArrays.LetADaemonBeAwayAsLongAfterWriteErrors` in `tools/sim/stories/busy_arrays_test.cc` |
| [R323](R323.md) | 4 | fixed | `tenure fence` can go unheard just after the operator's host has lost an array | `UnheardOrders.AreObeyedJustAfterTheirGiverLosesTheQuickestArray` in `tools/sim/stories/unheard_orders_test.cc` |
| [R340](R340.md) | 4 | fixed | A reset can come before its alert, or with none | `test_the_alerts_pass_their_unit_tests` in `tests/test_monitoring.py` |
| [R341](R341.md) | 4 | fixed | The fleet keeps a crowded array full just as a late host needs it to renew | `LateReturns.FindRoomOnACrowdedArray` in `tools/sim/stories/late_returns_test.cc` |
| [R342](R342.md) | 4 | fixed | Pulses stay rare after the arrays have recovered, so hosts ride out 4 s less | `LateReturns.AreInTimeSoonAfterACrowdedSpell` in `tools/sim/stories/late_returns_test.cc` |
| [R343](R343.md) | 4 | fixed | With an array down, a grant after a second one restarts is a second late half the time | `BlindGrants.ComeAFenceTimeAndADrainAfterARestartWhateverTheDraw` in `tools/sim/stories/blind_grants_test.cc` |
| [R344](R344.md) | 4 | fixed | Copies of a pulse fill a host's share of a narrow array | `test_copies_of_a_pulse_leave_room_for_the_next` in `tests/test_past_seeds.py` |
| [R345](R345.md) | 4 | fixed | In a small, overloaded fleet with an array away, a host can be reset after a takeover | `test_no_host_is_reset_when_the_fleet_stops_giving_way` in `tests/slow/test_ended_takeovers.py` |
| [R361](R361.md) | 4 | fixed | An overload resets most hosts on narrow arrays with sectors of 4 KiB | `WideSectors.LetNoOverloadResetAHost` in `tools/sim/stories/wide_sectors_test.cc` |
| [R362](R362.md) | 4 | open | With sectors of 4 KiB, a narrow array that serves hosts by turns can reset one | `WideSectors.LetNoOverloadOfAFairArrayResetAHost` in `tools/sim/open_bugs/wide_sectors_test.cc` |
| [R371](R371.md) | 4 | fixed | Two of the daemon's libraries are left on the local disk | `test_every_library_that_daemon_and_feeder_link_is_in_memory` in `tests/test_residence.py` |
| [R403](R403.md) | 4 | open | A bad sector in a will is neither shown nor mended | `DamagedSlots.AreMendedBeforeAnotherDiskFails` in `tools/sim/open_bugs/unmended_slots_test.cc` |
| [R404](R404.md) | 4 | open | A host whose area is full of long names cannot run an operator's commands | `test_a_full_host_can_set_one` in `tests/test_cordons.py` |
| [R405](R405.md) | 4 | fixed | A take-back as a migration begins costs it its clean offers | `test_so_does_a_resume_that_libvirt_did_not_ask_for` in `tests/libvirt/clean_offer_stories.py` |
| [R427](R427.md) | 4 | fixed | A guest comes back a minute late if its rescuer dies at once | `Estates.TellOfARescuerThatDiedBeforeItCouldCount` in `tools/sim/stories/rescues_test.cc` |
| [R430](R430.md) | 4 | open | Old data that a spare ID's holder never saw keeps its guests off the list while a disk is down | `SpareWill.WithOldDataThatItsHostNeverSawIsListedWhileAnotherDiskIsDown` in `tools/sim/open_bugs/unfilled_wills_test.cc` |
| [R449](R449.md) | 4 | open | After a power loss, a host that loses a disk before the first sweep gets no grant in time | `EarlyLosses.OfADiskBeforeTheFirstSweepHoldUpNoGrant` in `tools/sim/open_bugs/early_losses_test.cc` |
| [R470](R470.md) | 4 | open | A `tenure run` that a rescuer started, and that leaves a mount, does not exit while its daemon is away | `test_a_rescuers_run_that_leaves_a_mount_exits_too` in `tests/test_unreported_ends.py` |
| [R541](R541.md) | 4 | fixed | A LUN that leaves its group unlisted can stay shared | `test_and_so_is_one_that_leaves_while_lvmlockd_is_down` in `tests/test_lvm_luns.py` |
| [R562](R562.md) | 4 | open | In a fleet on the slowest arrays, one of two reports at once can fail | `SlowestReports.AreGivenToTwoHostsThatAskAtOnce` in `tools/sim/open_bugs/slowest_reports_test.cc` |
| [R564](R564.md) | 4 | open | A LUN that leaves unlisted stays shared if no LUN under `lvmlock` has the metadata | `test_or_both_at_once` in `tests/test_lvm_luns.py` |
| [R600](R600.md) | 4 | fixed | An array that returns late begins the probation again | `LateDisks.RestartNoProbationThatTheOthersHaveOutlasted` in `tools/sim/stories/late_disks_test.cc`; `test_a_row_meets_its_targets` in `tests/test_overload.py` |
| [R601](R601.md) | 4 | fixed | The fleet gives way to a takeover that is long over | `FinishedTakeovers.AreNotAnnouncedAgain` in `tools/sim/stories/finished_takeovers_test.cc`; `test_a_row_meets_its_targets` in `tests/test_overload.py` |
| [R602](R602.md) | 4 | open | If every daemon restarts on starved arrays with one away, nothing is granted | `StarvedRestarts.StopGrantsForUnderTwoMinutes` in `tools/sim/open_bugs/starved_restarts_test.cc` |
| [R700](R700.md) | 4 | fixed | Two seconds of write errors on a slow array can reset a host | `LinkTest.AnAbortedReadKeepsItsRoomOnASlowDiskUntilALaterRequestIsAnswered` in `src/protocol/io/link_test.cc` |
| [R701](R701.md) | 4 | fixed | A call for all or none can go unanswered for over 15 s after its wait | `LateRefusals.ACallForAllOrNoneIsAnsweredThoughItsReceiptsStall` in `tools/sim/stories/late_refusals_test.cc` |
| [R720](R720.md) | 4 | fixed | A request that waited for its host to join is answered late if the disks then stall | `LateRefusals.ARequestIsAnsweredThoughTheDisksStallAsItsHostJoins` in `tools/sim/stories/late_refusals_test.cc` |
| [R721](R721.md) | 4 | fixed | After a slow array restarts, a round of probes can go before the overdue pulse | `LinkTest.LetsAPulseGoBeforeAWideRoundOnASlowDisksNewSession` in `src/protocol/io/link_test.cc` |
| [R800](R800.md) | 4 | open | A brief break of most connections stops grants for up to two renewals | `BriefCheckIns.LeaveALoneHostItsDisksWithinTwoSeconds`, `BriefCheckIns.HoldUpNoBallotOnceTheDisksAreBack` in `tools/sim/open_bugs/check_ins_test.cc` |
| [R801](R801.md) | 4 | no fix possible | A guest that kills every host of a small cluster gets one start too many | `Fleet.AGuestThatKillsEveryHostInTurnIsNoPowerCut` in `tools/sim/open_bugs/last_hosts_test.cc` |
| [R802](R802.md) | 4 | open | Idle hosts use more of newly narrow arrays for three minutes | `NewlyNarrowArrays.GetFewerPulsesWithinHalfAMinute` in `tools/sim/open_bugs/newly_narrow_arrays_test.cc` |
| [R803](R803.md) | 4 | open | On slow arrays, a fenced host's leases move only after a fence time | `SlowOrders.LetAFencedHostsLeaseMoveWithinTenSeconds`, `ManyOrders.LetEachHostsLeaseMoveWithinTenSeconds` in `tools/sim/open_bugs/slow_orders_test.cc` |
| [R822](R822.md) | 4 | fixed | A LUN that leaves its group while `lvmlockd` is down stays shared | `test_and_so_is_one_that_leaves_while_lvmlockd_is_down`, `test_or_whose_group_has_no_metadata_under_its_lock_volume` in `tests/test_lvm_luns.py` |
| [R823](R823.md) | 4 | open | A cordoned host cannot change an inactive volume in LVM's shell | `test_also_beside_another_command_or_in_the_shell` in `tests/test_lvm_changes.py` |
| [R910](R910.md) | 4 | fixed | A dead host's offered share waits for an array that its image is not on | `OfferedShare.OfADeadHostWaitsOnlyForTheImagesDisk` in `tools/sim/stories/offered_shares_test.cc` |
| [R911](R911.md) | 4 | open | On overloaded arrays, a dead host's last guest sometimes restarts late | `test_guests_restart_in_time_on_overloaded_arrays_whatever_the_draw` in `tests/test_past_seeds.py` |
| [R920](R920.md) | 4 | open | On disks with no WWID, a host that still reaches a minority fails over a renewal late | `MinorityPulses.DelayNoFailover` in `tools/sim/open_bugs/minority_pulses_test.cc`; `UnluckyDraws.MoveTheLeaseOfAHostWithOneDiskOnTime` in `tools/sim/open_bugs/unlucky_draws_test.cc` |
| [R930](R930.md) | 4 | fixed | A disk that has caught up is marked stale again for the same loss | `Healing.IsNotUndoneByASpareSlotThatShowsTheOldLoss` in `tools/sim/stories/healing_test.cc` |
| [R931](R931.md) | 4 | fixed | In a large fleet a stale disk takes minutes to vote again | `Healing.IsNotTriedByAWholeFleetAtOnce`, `Healing.IsAwaitedByAFleetThatDoesNotAuditTheDiskMeanwhile`, `Healing.OfAnEmptyDiskWaitsForNoListOfEveryLease` in `tools/sim/stories/healing_test.cc` |
| [R940](R940.md) | 4 | fixed | On long timers, an autostart gives up before a host with no running peer has joined | `test_an_autostart_outlasts_a_first_join_on_long_timers` in `tests/test_first_autostart.py` |
| [R954](R954.md) | 4 | fixed | On overloaded arrays, a takeover's losers keep its drain check from ending | `FairArrays.LetNoOverloadDelayAFailover` in `tools/sim/stories/storms_test.cc` |
| [R955](R955.md) | 4 | open | With the cache, a storm on narrow arrays often takes over 42 s | `NarrowCaches.LetTheWinnersOfAStormWaitForNoLosers` in `tools/sim/open_bugs/narrow_caches_test.cc` |
| [S120](S120.md) | 4 | open | A protected multipath map can stay read-only under its lease | `read_only_map_with_an_offline_path`, `protected_lun_under_its_holder` in `tools/san/protected_devices.py` |
| [S160](S160.md) | 4 | open | With one array down, a restart of a second stops every unmapped lease until the first is back | `MissingArray.HoldsUpNoUnmappedLeaseAfterASecondRestarts` in `tools/sim/open_bugs/missing_arrays_test.cc`; `OneArrayDown.AnUnmappedLeaseThenWaitsUntilThatArrayIsBack` in `tools/sim/stories/one_array_down_test.cc`; `VotedOut.ARestartDelaysNoNewName` in `tools/sim/stories/voted_out_test.cc` |
| [S161](S161.md) | 4 | open | No dead host's lease moves while most arrays keep breaking their connections together | `BriefBreaks.OfEveryDiskDelayNoFailoverPastAMinute` in `tools/sim/open_bugs/brief_breaks_test.cc`; `BriefBreaks.ThatKeepComingPutOffAFailoverOnlyUntilTheyEnd` in `tools/sim/stories/restore_signs_test.cc` |
| [S162](S162.md) | 4 | fixed | After a power loss beside an array that holds writes, a lease is free for seconds while hosts wait for it | `test_waiters_take_prompt_turns_while_an_array_holds_writes` in `tests/test_crossed_faults.py` |
| [S200](S200.md) | 4 | fixed | With the cache, pages kept a crowded array full while a late host needed it | `LateReturns.FindRoomOnAnArrayThatIsOwedPages` in `tools/sim/stories/late_returns_test.cc` |
| [S261](S261.md) | 4 | fixed | A request that waits for its host's join can be answered late | `Seeds.From` in `tools/sim/CMakeLists.txt` |
| [S263](S263.md) | 4 | fixed | While an array refuses writes, a host that has just joined lists no lost guest | `FirstSweeps.NorWhileAnArrayRefusesWrites` in `tools/sim/stories/first_sweeps_test.cc` |
| [S320](S320.md) | 4 | fixed | Hosts that wait for one image swap its parts until their waits end | `test_waiters_for_one_image_take_turns_though_every_claim_ripens` in `tests/test_ripening.py` |
| [S400](S400.md) | 4 | fixed | After a power loss, an array that holds writes keeps grants and the list of lost guests waiting for a fence time | `FirstSweeps.NorWhileAnArrayRefusesWrites` in `tools/sim/stories/first_sweeps_test.cc` |
| [S401](S401.md) | 4 | open | With one array down and another failing half the time, a failover takes over a minute | `test_a_row_meets_its_targets` in `tests/test_overload.py` |
| [S402](S402.md) | 4 | open | A host that lacks a disk, and is in doubt as another host dies, grants late or not at all | `test_a_gap_in_a_hosts_pulses_holds_up_no_other_lease` in `tests/test_crossed_faults.py` |
| [S440](S440.md) | 4 | fixed | The copy of the cordons to a repaired disk waits 10 s, and then copies nothing | `Votes.TheCordonsAreCarriedAtOnce` in `tools/sim/stories/votes_test.cc` |
| [S540](S540.md) | 4 | fixed | With the cache, a busy fleet does not adapt to a slow or stalled array | `Census.ServesEveryHostWhileLeaveRipens` in `tools/sim/stories/census_test.cc` |
| [S541](S541.md) | 4 | fixed | With the cache, a peer that skips two disks holds up a host that is in doubt | `Repair.TwoNewDisksForOnePlaceAreNeverBothUsed` in `tools/sim/stories/repairs_test.cc`; `MuteWitness.CostsNoDrain` in `tools/sim/stories/blind_witnesses_test.cc` |
| [S601](S601.md) | 4 | fixed | The removal of a very slow disk waits for that disk, and gives up | `Votes.ASlowDiskDoesNotHoldUpItsOwnRemoval` in `tools/sim/stories/votes_test.cc` |
| [S650](S650.md) | 4 | fixed | Beside a host of 0.4.1, an array that hangs as a host dies stops the other hosts' grants for a fence time | `Ripening.TakesNoSurveyOfTheLastReleaseForLeave` in `tools/sim/stories/ripening_test.cc` |
| [S651](S651.md) | 4 | fixed | With an array down, one slow answer as a host dies stops grants until its verdict | `Ripening.TakesNoLongerIfOneAnswerIsSlowAsAHostDies` in `tools/sim/stories/ripening_test.cc` |
| [S782](S782.md) | 4 | fixed | A host whose libvirt can start no guest looks healthy, and takes lost guests | `test_an_upgrade_shows_at_once_though_no_libvirtd_runs` in `tests/test_libvirt_releases.py`; `test_a_host_that_can_start_no_guest_says_so_and_takes_none` in `tests/libvirt/qualify_stories.py` |
| [S800](S800.md) | 4 | fixed | A drain leaves its guest down if the destination keeps the image for long after a crash | `test_a_drain_boots_its_guest_however_long_the_other_host_keeps_the_image` in `tests/libvirt/planned_stories.py` |
| [S840](S840.md) | 4 | open | A large fleet takes 10 s to adapt to a slow array | `test_a_large_fleet_adapts_to_a_slow_array` in `tests/slow/test_busy_fleets.py` |
| [S841](S841.md) | 4 | fixed | A crash spends a pulse's slot though its last copy had ended | `test_a_crash_spends_no_slot_whose_copies_have_ended` in `tests/test_past_seeds.py` |
| [S842](S842.md) | 4 | fixed | A call for all or none answers late if a disk falls silent as it is confirmed | `test_a_call_for_all_or_none_is_confirmed_or_refused_in_time` in `tests/test_past_seeds.py` |
| [S902](S902.md) | 4 | fixed | A certain fence reset a boot that joined after it began | `CertainFences.ResetNoBootThatJoinedWhileTheyWaitedForADrain` in `tools/sim/stories/certain_fences_test.cc` |
| [S951](S951.md) | 4 | fixed | A host that comes back on another majority is reset within its ride-out | `Returns.RideItOutWithRareRenewalsOrAFarDisk` in `tools/sim/stories/returns_test.cc` |
| [T4](T4.md) | 4 | fixed | One slow array that holds none of the images delays a failover by up to 20 s | `OneSlowDisk.HardlyDelaysAFailover` in `tools/sim/stories/one_slow_disk_test.cc` |
| [T5](T5.md) | 4 | fixed | One array at 1 s a request makes every acquire take 4 s | `OneSlowDisk.DoesNotSetThePaceOfAcquires` in `tools/sim/stories/one_slow_disk_test.cc`; `EveryDisk.ABallotDoesNotWaitUntilAnUnreadableSectorIsFound` in `tools/sim/stories/every_disk_test.cc` |
| [T12](T12.md) | 4 | fixed | An eighth lease can be plugged in, and a reboot then kills the guest | `test_a_guest_with_a_local_disk_is_refused_an_eighth_lease`, `test_a_guest_has_seven_writable_disks_at_most_beside_a_read_only_one` in `tests/libvirt/plug_stories.py` |
| [T13](T13.md) | 4 | fixed | A reload is accepted with settings that leave one disk that takes writes | `test_a_disk_that_fails_writes_does_not_count`, `test_a_disk_that_has_shrunk_does_not_count`, `test_a_disk_that_has_been_replaced_does_not_count` in `tests/test_reload_majority.py` |
| [T14](T14.md) | 4 | fixed | After an upgrade that refuses the settings, a crash of the old daemon resets the host | `test_a_crashed_daemon_is_succeeded_though_this_version_refuses_its_settings` in `tests/test_reload_hazards.py` |
| [T19](T19.md) | 4 | fixed | A guest cannot migrate though the lost array is declared gone | `test_a_guest_migrates_once_a_disk_that_its_lease_names_is_gone` in `tests/libvirt/switch_stories.py` |
| [T22](T22.md) | 4 | fixed | A reload makes `leader` and `who_holds` fail with every disk healthy | `test_a_reload_fails_no_question_about_a_lease` in `tests/test_reload_hazards.py` |
| [T32](T32.md) | 4 | no fix possible | An array that serves in bursts delays a failover | `LateDrains.AFailoverIsOnTimeOnAnArrayThatServesInBursts` in `tools/sim/open_bugs/late_drains_test.cc` |
| [T33](T33.md) | 4 | open | A SCSI query that the array refuses counts as a reconnection | `refused_query` in `tools/san/hidden_outages.py` |
| [T34](T34.md) | 4 | open | On a SAN, an unmapped lease cannot be released cleanly once an array has died | `LateDrains.AnUnmappedLeaseIsReleasedCleanlyWhileAnotherArrayIsDown` in `tools/sim/open_bugs/late_drains_test.cc` |
| [T46](T46.md) | 4 | fixed | A network disk stays leased after a block copy to it is aborted | `test_a_network_disk_is_free_once_a_copy_to_it_is_aborted` in `tests/libvirt/overwrite_stories.py`; `test_a_copys_network_disk_is_free_once_no_copy_needs_it` in `tests/test_libvirt_overwrites.py` |
| [T47](T47.md) | 4 | fixed | The old image can stay leased after a quick block copy and pivot | `test_the_old_image_is_free_after_a_quick_copy_and_pivot` in `tests/libvirt/overwrite_stories.py`; `test_the_hook_takes_no_lease_of_an_image_that_is_on_its_way_out` in `tests/test_libvirt_overwrites.py` |
| [T63](T63.md) | 4 | fixed | A stalled log keeps the notice of a loss from the command | `test_a_command_gets_notice_of_a_loss_though_its_log_is_stalled` in `tests/test_command_leases.py` |
| [T74](T74.md) | 4 | fixed | An overlay stays leased after its snapshot is deleted, or fails | `test_an_overlay_is_free_once_a_snapshots_job_has_closed_it` in `tests/test_libvirt_overwrites.py` |
| [T77](T77.md) | 4 | fixed | A save to a block device succeeds, and cannot be restored | `test_a_guest_is_saved_to_a_device_only_on_the_operators_word` in `tests/libvirt/save_stories.py` |
| [T82](T82.md) | 4 | fixed | After a power loss, a guest's autostart is refused for its own host's last boot | `test_an_autostart_waits_for_the_leases_of_its_hosts_last_boot` in `tests/libvirt/start_stories.py` |
| [T87](T87.md) | 4 | fixed | With a long `drain`, a bout of write errors resets hosts | `LongDrains.ArraysThatFlapForAsLongAsAStallIsRiddenOutResetNobody`, `LongDrains.NorDoErrorsThatBreakTheConnections`, `LongDrains.AHostRenewsAsUsualAgainOnceTheErrorsAreOver` in `tools/sim/stories/long_drains_test.cc` |
| [T88](T88.md) | 4 | fixed | On idle arrays of over 10 ms, one hiccup near a death stops the fleet's starts and reports | `Hiccups.NearADeathStopNoWorkOnIdleArrays` in `tools/sim/stories/idle_arrays_test.cc` |
| [T89](T89.md) | 4 | open | On slow arrays, `status`, `who` and `leader` give no answer | `SlowestReports.AreGivenOfALargeTable` in `tools/sim/open_bugs/slowest_reports_test.cc`; `SlowReports.AreGivenOfALargeTable` in `tools/sim/stories/slow_reports_test.cc`; `Status.IsGivenOnTheSlowestDisksThatAHostOutlasts` in `tools/sim/stories/status_test.cc` |
| [T93](T93.md) | 4 | fixed | One slow array keeps every host from joining for minutes after a power loss | `SlowJoins.TakeFewRoundTripsAfterAPowerLoss`, `SlowJoins.TakeFewRoundTripsBesideBlindPeers`, `SlowJoins.MissNoEpochOrGenerationThatOnlyTheSlowDiskShows`, `SlowJoins.LeaveRoomForAHostThatNeedsTheSlowDisk` in `tools/sim/stories/slow_joins_test.cc` |
| [T98](T98.md) | 4 | fixed | With a long `drain`, three write errors leave a host no margin | `LongDrains.LostSlotsLeaveAHostItsMarginForAStall` in `tools/sim/stories/long_drains_test.cc` |
| [T107](T107.md) | 4 | fixed | The read of a header stops a guest whose qcow2 image is on NBD | `test_a_network_disks_header_is_read_by_qemu_img` in `tests/test_libvirt_data_files.py`; `test_an_nbd_server_that_takes_one_connection_is_named_as_the_cause` in `tests/test_libvirt_data_files.py` |
| [T112](T112.md) | 4 | fixed | A template gets no external snapshot while other guests read it | `test_a_template_gets_a_snapshot_beside_readers_but_no_writer` in `tests/test_libvirt_overwrites.py`; `test_a_whole_gets_no_snapshot_while_a_part_of_it_is_written` in `tests/test_libvirt_shareable_disks.py` |
| [T122](T122.md) | 4 | fixed | A repair waits for the word of a host that only the repair could save | `UrgentRepairs.SaveAHostThatHasLostASecondDisk`, `UrgentRepairs.SaveItThoughTheArrayWasDownAtItsLastRenewal` in `tools/sim/stories/urgent_repairs_test.cc` |
| [T125](T125.md) | 4 | fixed | `nohup tenure run --offer` gives its offer up at a hang-up | `test_an_ignored_signal_ends_no_offer` in `tests/test_command_leases.py` |
| [T204](T204.md) | 4 | fixed | One array that takes about a second puts a failover on another off by up to 3 s | `OneSlowDisk.LeavesAFailoverWithinItsPromise` in `tools/sim/stories/one_slow_disk_test.cc` |
| [T205](T205.md) | 4 | fixed | On slow arrays, reading the cordons makes `who` time out | `Cordons.LeaveSlowDisksTimeToSayWhoHoldsALease` in `tools/sim/stories/cordons_test.cc` |
| [T234](T234.md) | 4 | fixed | Power cuts make `tenure-ha` give up on every guest | `test_no_guest_is_blamed_for_a_power_cut` in `tests/test_ha.py` |
| [T235](T235.md) | 4 | fixed | `tenure lost --forget` is refused on a cordoned host | `test_a_cordoned_host_can_forget` in `tests/test_lost.py` |
| [T261](T261.md) | 4 | open | A release frees nothing while its host's writes land unanswered | `UnansweredReleases.FreeALeaseThatIsInItsHostsWill` in `tools/sim/open_bugs/unanswered_releases_test.cc` |
| [T300](T300.md) | 4 | fixed | A batch waits for seconds once guests have slowed the arrays | `Crowds.AreNotSuspectedOfADelayThatGuestsCause` in `tools/sim/stories/crowds_test.cc` |
| [T360](T360.md) | 4 | fixed | The cgroups that a dead daemon leaves are never removed | `test_a_new_daemon_removes_the_cgroup_that_a_dead_one_left` in `tests/test_escapes.py` |
| [T423](T423.md) | 4 | fixed | Old data in a spare ID's will holds up the list of lost leases while a disk is down | `SpareWill.WithOldDataOnOneDiskIsListedWhileAnotherIsDown` in `tools/sim/stories/spare_wills_test.cc` |
| [T424](T424.md) | 4 | open | A host that starts just after every other has died grants nothing for a fence time | `LoneNewcomer.IsGrantedALongDeadHoldersLeaseAtOnce` in `tools/sim/open_bugs/lone_newcomers_test.cc` |
| [T425](T425.md) | 4 | open | A will that awaits its sweep holds up every grant of a host that lacks a disk | `UnsweptWill.HoldsUpNoNewName` in `tools/sim/open_bugs/unswept_wills_test.cc`; `VotedOut.AWillThatAwaitsItsSweepHoldsUpNoNewName` in `tools/sim/stories/voted_out_test.cc` |
| [T426](T426.md) | 4 | open | With the cache, idle hosts that have just joined nearly fill the narrowest arrays | `NarrowCaches.LeaveRoomForWorkAfterABoot` in `tools/sim/open_bugs/narrow_caches_test.cc` |
| [T450](T450.md) | 4 | fixed | A LUN that stalls while a spare ID is filled resets the host that is joining | `SpareIds.ALunThatStallsWhileOneIsFilledResetsNobody` in `tools/sim/stories/growth_test.cc` |
| [T501](T501.md) | 4 | fixed | On the slowest arrays, a status now and then gives no answer | `SlowReports.AreAlwaysGivenOnTheSlowestArrays` in `tools/sim/stories/slow_reports_test.cc`; `test_every_host_can_say_who_holds_a_lease_on_the_slowest_arrays` in `tests/slow/test_slowest_status.py` |
| [T600](T600.md) | 4 | fixed | In a cluster with the cache, a lone host's join waits half a fence time for an array that is down | `ForcedWaits.DoNotIncludeALoneJoinersForAnArrayThatIsDown` in `tools/sim/stories/forced_waits_test.cc` |
| [T602](T602.md) | 4 | fixed | A power cut during a claim makes the next claim lose to nobody | `CutClaims.CostTheNextBootOneFenceTime` in `tools/sim/stories/cut_claims_test.cc` |
| [T606](T606.md) | 4 | fixed | Readers starve a writer whose host holds 1,024 leases and stands in 64 lines | `FullHosts.StandInLineWhileTheyHaveRoom` in `tools/sim/stories/full_hosts_test.cc` |
| [T607](T607.md) | 4 | fixed | `tenure cordon` fails on a host that holds 4,096 leases | `test_a_full_host_can_set_one` in `tests/test_cordons.py` |
| [T629](T629.md) | 4 | fixed | A taken offer of a partition keeps its LUN shared for good | `test_a_taken_offer_keeps_no_share_of_its_lun` in `tests/test_bundles.py` |
| [T633](T633.md) | 4 | fixed | An idle `lvm` shell keeps deactivated volumes locked | `test_an_lvm_shell_keeps_them_only_while_it_runs_a_command` in `tests/test_lvm_changes.py` |
| [T634](T634.md) | 4 | fixed | A cordoned host cannot extend, rename or remove an inactive volume | `test_a_cordoned_host_can_change_an_inactive_volume` in `tests/test_lvm_changes.py` |
| [T666](T666.md) | 4 | fixed | A dead host's image stays listed as lost after it has been granted by another spelling | `test_an_image_is_lost_no_more_once_it_is_granted_by_another_spelling` in `tests/test_aliases.py`; `test_its_files_alias_stays_unlisted_through_that` in `tests/test_libvirt_pauses.py` |
| [T682](T682.md) | 4 | fixed | A released share keeps its image while the client has another share of that name | `test_a_client_shares_one_image_under_one_name` in `tests/test_aliases.py` |
| [T685](T685.md) | 4 | fixed | In a small cluster, the third try at a guest comes after 40 s | `Fleet.InASmallClusterTheFirstThreeTriesFollowAtOnce` in `src/ha/fleet_test.cc` |
| [T700](T700.md) | 4 | open | With an array down, a fence takes a whole fence time just after the daemons reload | `YoungConnections.LetAFencedHostsLeaseMoveWithinTenSeconds` in `tools/sim/open_bugs/young_connections_test.cc`; `VotedOut.AFenceTakesTenSecondsJustAfterEveryDaemonRestarts` in `tools/sim/stories/voted_out_test.cc` |
| [T701](T701.md) | 4 | fixed | Hosts that reboot beside a voting peer are granted nothing for up to a fence time | `ForcedWaits.EndSoonBesideTheOnlyHostThatDidNotReboot` in `tools/sim/stories/forced_waits_test.cc` |
| [T702](T702.md) | 4 | open | With an array down, the first grant after a power loss takes up to 100 s | `LoneNewcomer.IsGrantedOnTimeAfterAPowerLossWithAnArrayDown` in `tools/sim/open_bugs/lone_newcomers_test.cc`; `VotedOut.AColdStartTakesASecondLongerThanWithEveryArray` in `tools/sim/stories/voted_out_test.cc` |
| [T722](T722.md) | 4 | fixed | Readers starve an image's writer if they spell the image in two ways | `test_a_writer_gets_into_the_line_that_every_reader_sees` in `tests/test_aliases.py` |
| [T726](T726.md) | 4 | open | A giver cannot take its image back if a presenter was cut short and its host then died | `test_the_giver_can_take_it_back_if_the_presenters_host_then_dies` in `tests/test_relays.py` |
| [T727](T727.md) | 4 | fixed | An image stays busy for a moment after its offer is closed, if a presenter was cut short | `test_the_image_is_free_once_the_giver_has_closed_its_offer` in `tests/test_relays.py` |
| [T740](T740.md) | 4 | fixed | `tenure fence` never reaches a healthy host if the operator's host lacks the quickest array | `ResetOrders.AreHeardThoughTheirGiverLacksTheQuickestArray` in `tools/sim/stories/reset_orders_test.cc` |
| [T741](T741.md) | 4 | fixed | With five disks, two faulty arrays stop every new lease, though the other three had no fault | `MissingArrays.MakeNoHostBlindThatHasThreeOfFive` in `tools/sim/stories/missing_arrays_test.cc` |
| [T762](T762.md) | 4 | fixed | A LUN that has left its group stays shared | `test_a_lun_that_leaves_the_group_is_freed` in `tests/test_lvm_luns.py` |
| [T763](T763.md) | 4 | fixed | An active clone of a volume keeps the original's lock | `test_an_active_clone_keeps_no_lock` in `tests/test_lvm_luns.py` |
| [T767](T767.md) | 4 | fixed | A `Proxy::hold` that fails as disconnected keeps what it had won | `test_a_hold_gives_nothing_until_it_has_succeeded` in `tests/test_proxies.py` |
| [T786](T786.md) | 4 | fixed | The doctor finds nothing when a host refuses restored disks | `test_a_host_that_was_refused_for_its_list_joins_no_restored_disk` in `tests/test_restored_backups.py` |
| [T790](T790.md) | 4 | fixed | `maintain --timers` puts the renewal interval back to 1 s | `test_new_timers_keep_the_renewal_interval` in `tests/test_maintained_sizes.py` |
| [T793](T793.md) | 4 | fixed | The replacement of a working array resets a host that lacks another | `NeededDisks.AreNotReplacedUnderAHostThatLacksAnother` in `tools/sim/stories/needed_disks_test.cc` |
| [T802](T802.md) | 4 | fixed | A host that leaves during a long stall is reset | `LateLeaves.GetNoHostResetInAStall` in `tools/sim/stories/late_leaves_test.cc` |
| [T803](T803.md) | 4 | fixed | `tenure fence` is not heard if the array that the operator's host lacks is only a little quicker | `ResetOrders.AreHeardIfThatArrayIsOnlyALittleQuickerOrHoldsTheirWrites` in `tools/sim/stories/reset_orders_test.cc` |
| [T804](T804.md) | 4 | fixed | `tenure fence` is not heard if the quickest array holds the writes of the operator's host | `ResetOrders.AreHeardIfThatArrayIsOnlyALittleQuickerOrHoldsTheirWrites` in `tools/sim/stories/reset_orders_test.cc` |
| [T805](T805.md) | 4 | fixed | With a cache, a few hosts that reboot beside a running one take up to 38 s to join | `ForcedWaits.EndSoonBesideItWithACacheToo` in `tools/sim/stories/forced_waits_test.cc` |
| [T823](T823.md) | 4 | fixed | A reload that names a drive which is not attached yet is refused | `test_a_drive_that_is_not_attached_yet_can_have_any_name` in `tests/test_renamed_images.py` |
| [T824](T824.md) | 4 | fixed | A writer of another file system's file can keep an image's lease | `test_a_writer_of_another_file_systems_file_keeps_nothing` in `tests/test_image_writers.py` |
| [T842](T842.md) | 4 | fixed | Reloads are refused for `[image_names]` with no way out but to leave | `test_a_reload_renames_no_folder_nor_the_files_of_its_mount` in `tests/test_renamed_images.py` |
| [T860](T860.md) | 4 | fixed | A daemon that starts while answers are being lost gets its host reset within the 30 s | `LateReturns.AreInTimeForADaemonThatStartedWhileAnswersWereLost` in `tools/sim/stories/late_returns_test.cc` |
| [T863](T863.md) | 4 | fixed | Of many hosts that are fenced at once, the last few get no order | `ManyOrders.AreAllGivenAndObeyed` in `tools/sim/stories/order_outcomes_test.cc` |
| [T885](T885.md) | 4 | fixed | At its limit of places, a user cannot take its own offer back | `test_a_user_at_its_limit_can_take_its_offer_back` in `tests/test_user_limits.py` |
| [T888](T888.md) | 4 | fixed | A guest that is reverted to a paused state stays marked as changing | `test_the_mark_of_a_revert_goes_though_the_guest_stays_paused` in `tests/test_libvirt_definitions.py` |
| [T902](T902.md) | 4 | fixed | The replacement of a working array resets a host that can only read another | `NeededDisks.NorUnderOneThatCanOnlyReadAnother` in `tools/sim/stories/needed_disks_test.cc` |
| [T920](T920.md) | 4 | fixed | A presenter that is cancelled during its grant's search of `/proc` spends the offer | `test_a_grant_looks_at_no_other_processes_descriptors` in `tests/test_image_writers.py` |
| [T925](T925.md) | 4 | fixed | A `tenure run` that leaves a mount does not exit while its daemon is away | `test_a_run_that_leaves_a_mount_exits_while_the_daemon_is_away` in `tests/test_unreported_ends.py` |
| [T941](T941.md) | 4 | fixed | The replacement of a working array resets a host whose path to another is too slow | `NeededDisks.NorUnderOneWhosePathToAnotherIsTooSlow` in `tools/sim/stories/needed_disks_test.cc` |
| [T1100](T1100.md) | 4 | fixed | After `vgextend`, its host cannot leave while another uses another part of one of the group's LUNs | `test_an_adder_awaits_no_host_that_shares_a_lun_but_has_no_volume` in `tests/test_lvm_luns.py` |
| [T1102](T1102.md) | 4 | fixed | After one disk is restored to before `--add-disks` and its repair, the advice goes in a circle | `test_or_maintained_if_no_host_runs_though_it_has_missed_a_repair_too` in `tests/test_more_disks.py` |
| [T1141](T1141.md) | 4 | fixed | With `VIRSH_DEBUG` set, a run's lease outlasts its guest for good | `test_a_start_that_fails_frees_the_lease_even_after_a_second_signal` in `tests/test_started_guests.py` |
| [T1143](T1143.md) | 4 | fixed | First grants of programs with a second Unix socket queue behind reads of TCP's tables | `test_no_grant_waits_for_the_tcp_tables_of_a_program_that_has_only_unix_sockets` in `tests/test_uncovered_writers.py` |
| [U5](U5.md) | 4 | fixed | One shrunk LUN keeps every host from joining or reloading | `test_a_host_can_still_join_and_reload` in `tests/test_shrunk_lun.py` |
| [U20](U20.md) | 4 | open | A host's death near an outage of most arrays stops every grant for a fence time | `test_a_death_near_a_restart_of_every_array_delays_no_other_lease`, `test_no_run_needs_the_excuse_that_a_drain_is_owed`, `test_they_are_late_only_by_a_fence_time_after_the_break` in `tests/test_crossed_faults.py`; `HonestTwins.OfAQuickRestoreGrantBeforeTheHolderCanHaveExpired` in `tools/sim/open_bugs/brief_breaks_test.cc`; `RestoreSigns.LetAPeerDrainAnArrayThatThisHostHasLost` in `tools/sim/stories/restore_signs_test.cc` |
| [U21](U21.md) | 4 | fixed | With 1 s pulses, waits for hot leases on full arrays take twice as long | `test_no_wait_for_a_hot_lease_times_out` in `tests/slow/test_hot_rows.py` |
| [V16](V16.md) | 4 | fixed | A crash of tenured that lasts seconds kills guests | `test_a_call_that_would_cost_the_guest_waits_for_the_daemon` in `tests/test_libvirt_guards.py`; `test_a_reboot_does_not_kill_a_guest_while_the_daemon_restarts`, `test_a_guest_survives_post_copy_while_a_daemon_restarts`, `test_a_guest_that_arrives_paused_resumes_though_its_sources_daemon_restarted` in `tests/libvirt/restart_stories.py` |
| [V17](V17.md) | 4 | fixed | A ninth lease can be plugged in, and the guest then never resumes | `test_a_ninth_lease_cannot_be_plugged_in` in `tests/test_libvirt_guards.py`; `test_a_guest_resumes_after_every_plug_that_was_accepted` in `tests/libvirt/plug_stories.py` |
| [V19](V19.md) | 4 | fixed | With the default settings, no writable disk can be plugged in, snapshotted or copied | `test_a_guest_with_a_lease_can_gain_a_disk_with_libvirts_default_settings` in `tests/libvirt/plug_stories.py`; `test_with_those_settings_a_lun_is_guarded_from_its_plug_to_its_unplug`, `test_and_a_guest_on_a_lun_can_be_snapshotted_committed_and_copied` in `tests/libvirt/plug_stories.py`; `test_one_with_no_identity_needs_a_lease_that_names_its_array`, `test_and_is_not_overwritten` in `tests/test_libvirt_overwrites.py` |
| [V23](V23.md) | 4 | fixed | A start is refused after 6 s for a reader that has ended | `test_a_writer_waits_for_a_reader_whose_host_is_still_writing` in `tests/alone/test_ended_readers.py` |
| [V27](V27.md) | 4 | fixed | A guest's migration is refused while a writer tries to start on an image that it reads | `test_an_arriving_reader_outwaits_a_writer_that_tries_to_start` in `tests/test_libvirt_changes.py`; `test_a_lun_and_a_base_stay_guarded_under_load_while_the_disks_fail` in `tests/libvirt/image_stories.py` |
| [V33](V33.md) | 4 | fixed | A backup's deleted scratch file keeps its lease | `test_a_backups_scratch_file_is_free_once_the_backup_ends` in `tests/test_libvirt_lifetimes.py`; `test_an_image_that_is_open_stays_leased_though_its_link_is_deleted` in `tests/test_libvirt_lifetimes.py` |
| [V34](V34.md) | 4 | fixed | A slow check at the destination strands a migrating guest | `test_a_guest_runs_somewhere_after_its_destinations_check_was_too_slow` in `tests/slow/test_libvirt_long_drains.py` |
| [V41](V41.md) | 4 | fixed | A guest does not autostart on a host that is slow to join | `test_an_autostart_waits_for_a_host_that_is_slow_to_join` in `tests/libvirt/start_stories.py` |
| [V47](V47.md) | 4 | fixed | A start waits only 6 s for a reader that has ended on another host | `test_so_does_a_writer_on_another_host` in `tests/alone/test_ended_readers.py` |
| [V49](V49.md) | 4 | fixed | A libvirtd that dies as a block job ends loses its guest | `test_a_guest_is_still_known_if_libvirtd_dies_in_a_pivot` in `tests/libvirt/restart_stories.py`; `test_the_end_of_a_block_job_waits_for_no_drain` in `tests/test_libvirt_overwrites.py` |
| [V53](V53.md) | 4 | fixed | A guest with a `<shareable/>` LUN and a part of it is refused with no cause | `test_a_guest_with_a_shareable_whole_and_a_part_is_told_so` in `tests/test_libvirt_shareable_disks.py` |
| [W5](W5.md) | 4 | fixed | Leaving, stopping or rebooting while one array is down resets the host | `Leaving.RenewsOnTheOtherDisksUntilAStuckWriteHasEnded` in `tools/sim/stories/leaving_test.cc`; `leave_while_one_array_is_down` in `tools/san/hidden_outages.py` |
| [W6](W6.md) | 4 | fixed | A crashed daemon is not restarted while another unit stops | `crash_while_another_unit_stops`, `crash_during_a_stop`, `crash_during_a_reboot` in `tools/qemu/crashes.py` |
| [W7](W7.md) | 4 | fixed | A daemon that crashes during a reload stays down for 20 s | `test_a_reload_ends_as_soon_as_the_daemon_has_crashed` in `tests/test_reload_hazards.py`; `crash_during_a_reload` in `tools/qemu/crashes.py` |
| [W8](W8.md) | 4 | fixed | Installing, upgrading or removing the package resets a `nowayout` host | `ParkingTest.AParkedDeviceIsFedThoughItIsUnfitToBeArmed` in `src/watchdog/devices/device_test.cc`; `install_under_systemds_watchdog`, `remove_with_nowayout`, `upgrade_a_parked_host_that_needs_a_reboot`, `upgrade_a_parked_host_with_bad_settings` in `tools/qemu/nowayout.py` |
| [W9](W9.md) | 4 | fixed | `apt remove` under a holder can reset the host, or take away libvirt's library | `remove_while_the_daemon_is_down` in `tools/qemu/crashes.py`; `refused_removal_keeps_the_libvirt_package` in `tools/qemu/service.py` |
| [W11](W11.md) | 4 | fixed | Behind a stateful firewall, a 6 s cut resets an NBD host | `NbdDiskTest.AnIdleConnectionThatHasFallenSilentIsSoonGivenUp` in `src/platform/disks/nbd_disk_test.cc` |
| [W13](W13.md) | 4 | fixed | Under memory pressure, a host that renews on time is reset | `FeederServerTest.FeedsWhileItsLoopWaitsForTheKernel` in `src/watchdog/feeder/feeder_server_test.cc`; `pressure` in `tools/qemu/endurance.py` |
| [W18](W18.md) | 4 | fixed | A host whose claim of an ID fails while a write is stuck is reset | `StuckClaims.AHostThatHasNotJoinedIsNotReset`, `StuckClaims.AClaimThatFailsHasSentNothingToADiskThatWasSilent` in `tools/sim/stories/stuck_claims_test.cc` |
| [W19](W19.md) | 4 | fixed | A daemon that restarts while one link is silent can get its host reset | `FaultyDeviceTest.ADaemonOpensADiskAgainWhileItsFirstReadHangs` in `src/platform/disks/direct_disk_test.cc`; `crash_while_a_path_hangs` in `tools/san/crashes.py` |
| [W22](W22.md) | 4 | open | On idle arrays that are slow and uneven, a takeover stops starts and reports, even if nobody has died | `JitteryArrays.ServeStartsAndStatusDuringATakeover`, `JitteryArrays.HoldNothingUpForAHostThatHasComeBack` in `tools/sim/open_bugs/idle_arrays_test.cc` |
| [W23](W23.md) | 4 | open | A high queue bound makes failovers late on slow arrays | `LongChecks.AFailoverTakesAboutAMinuteThoughAHostHasTwoNfsSessions` in `tools/sim/open_bugs/long_checks_test.cc`; `Drains.AFailoverTakesAboutAMinuteThoughAHostHasAnNfsSession` in `tools/sim/stories/backlogs_test.cc`; `direct_write_to_nfs`, `direct_write_to_smb` in `tools/san/outliving_writes.py`; `HostQueuesTest.AWritableMountWithLinuxsDefaultSlotsIsRefused` in `src/platform/disks/host_queues_test.cc`; `nfs_with_default_slots` in `tools/san/queues.py` |
| [W28](W28.md) | 4 | fixed | An idle NFS 3 mount with Linux's default slots is not refused | `HostQueuesTest.AnIdleTransportIsWokenToShowItsSlots` in `src/platform/disks/host_queues_test.cc`; `idle_nfs_with_default_slots` in `tools/san/queues.py` |
| [X1](X1.md) | 4 | fixed | A change of the timers loses to a host that has just joined | `Retiming.OutranksAHostThatAsksForALongerSpanAtThatMoment` in `tools/sim/stories/retiming_test.cc` |
| [X11](X11.md) | 4 | open | With the cache, overloaded or slow arrays delay a failover for longer | `NarrowCaches.LetNoOverloadDelayAFailover`, `SlowCache.LeavesAFailoverWithinItsPromise` in `tools/sim/open_bugs/narrow_caches_test.cc` |
| [X40](X40.md) | 4 | fixed | With the cache, a failover is later while one array is down and another is narrow | `test_leases_move_on_time_when_one_array_is_away_and_another_is_narrow` in `tests/slow/test_busy_fleets.py` |
| [X80](X80.md) | 4 | fixed | A shutdown waits many minutes for a mounted shared volume | `volumes_outlive_the_daemons` in `tools/qemu/lvm.py` |
| [X81](X81.md) | 4 | fixed | Shared groups are not started at boot | `volumes_outlive_the_daemons` in `tools/qemu/lvm.py` |
| [X92](X92.md) | 4 | fixed | Two seeds reset a host on slow disks needlessly | `LastSlots.AreKeptUntilTheHostNeedsThatDisk` in `tools/sim/stories/last_slots_test.cc`; `LinkTest.GivesTheRoomOfARoundOfProbesToNoOtherWrite` in `src/protocol/io/link_test.cc` |
| [Y4](Y4.md) | 4 | fixed | A failover took 66 s with one array slow and another down | `ManyWitnesses.DelayNoFailoverIfAnArrayIsLostAfterTheDeath` in `tools/sim/stories/lone_witnesses_test.cc` |
| [Z1](Z1.md) | 4 | open | An outage that ends on a crowded array is ridden out for less long | `CrowdedArray.ServesADaemonThatHasBeenAwayFor30SecondsInTime`, `CrowdedArray.CostsNoneOfAStallWhileAnotherIsDown` in `tools/sim/open_bugs/crowded_return_test.cc` |
| [Z90](Z90.md) | 4 | fixed | One slow read of the pulses starts an inquiry into every host | `PulseCosts.AReadThatTheDisksAnswerSecondsApartStartsNoInquiryIntoEachHost` in `tools/sim/stories/pulse_costs_test.cc` |
| [Z91](Z91.md) | 4 | fixed | If one disk is 3 s late as a fleet boots, every host audits the disks | `BootingCrowd.JoinsWithNoAuditThoughADiskIsLate` in `tools/sim/stories/boots_test.cc` |
| [Z92](Z92.md) | 4 | fixed | If one array pauses while the others are busy, every host surveys all pulses | `Laggards.AreNotSurveyedByEveryHostAtOnceIfTheOtherArraysAreBusy` in `tools/sim/stories/laggards_test.cc` |
| [Z94](Z94.md) | 4 | fixed | A joiner that has a voucher before its first audit waits for minutes | `BootingHost.JoinsALargeClusterSoonWhileAnArrayIsDown` in `tools/sim/stories/boots_test.cc` |
| [Z95](Z95.md) | 4 | fixed | A failover is late while one array flaps and some host lacks another | `UnsureWinners.KeepOutNoHostThatHasEveryArray` in `tools/sim/stories/unsure_winners_test.cc`; `test_a_flapping_array_delays_no_failover_on_other_seeds` in `tests/test_crossed_faults.py` |
| [A504](A504.md) | 5 | fixed | An open bug's test can hide two holders | `Breaches.AreNamedUnlessTheyAreTheTestsOwnBug`, `Breaches.OneThatIsExpectedMustShowAndExcusesNoOther` in `tools/sim/breaches_test.cc` |
| [A630](A630.md) | 5 | fixed | A test expects a free name after a death that no host watched | `test_who_tells_a_dead_hosts_draining_lease_from_a_held_and_a_free_one`, `test_who_calls_no_name_free_that_waits_for_a_death_which_nobody_watched` in `tests/test_cluster_health.py` |
| [C2](C2.md) | 5 | fixed | A test's disk could lose its port to another test | `test_a_black_box_disk_keeps_its_port_while_it_is_down` in `tests/test_rig.py` |
| [G5](G5.md) | 5 | fixed | Fault tests were weakened, and not restored | `Generators.ChaosAsksForEveryLeaseBeforeItsLastPowerCut` in `tools/judge/generators/generators_test.cc`; `test_starved_arrays_reset_nobody`, `test_starved_arrays_meet_their_targets` in `tests/slow/test_sick_rows.py` |
| [G7](G7.md) | 5 | fixed | A test's disk server died now and then, and failed CI | `test_a_disk_outlives_clients_that_hang_up`, `test_only_the_rig_starts_an_nbdkit_that_listens` in `tests/test_rig.py` |
| [G9](G9.md) | 5 | fixed | A test restarted a disk whose last process still had the port | `test_a_process_runs_until_its_last_thread_ends` in `tests/test_rig.py` |
| [G10](G10.md) | 5 | fixed | A pause of the whole machine failed CI | `test_a_paused_run_counts_neither_as_passed_nor_as_failed`, `test_a_run_without_a_pause_is_the_only_one`, `test_a_pause_pardons_no_other_test` in `tests/test_pauses.py` |
| [G11](G11.md) | 5 | fixed | The black-box check can crash a daemon before its client has connected | `test_a_host_that_is_slow_to_take_its_leases_holds_back_every_crash` in `tests/test_blackbox_restarts.py` |
| [H10](H10.md) | 5 | fixed | A disk is shown as degraded for a write that was lost long ago | `ShortOfADisk.AClaimsLostWriteDoesNotLeaveTheDiskDegraded` in `tools/sim/stories/short_of_a_disk_test.cc` |
| [K24](K24.md) | 5 | fixed | The simulator fails a run that sends the same sectors again in requests of other sizes | `SimulatedDisk.TheSameSectorsMayBeSentAgainInRequestsOfOtherSizes`, `SimulatedDisk.OneSectorThatDiffersInAnOverlapFailsTheRun`, `SimulatedDisk.SoDoTheSameBytesAtAnotherPlace` in `tools/sim/world/connection_test.cc` |
| [K102](K102.md) | 5 | fixed | Tests kill a peer while a host is still on probation | `test_a_daemon_that_could_not_take_over_does_not_call_a_release_done` in `tests/test_restart.py` |
| [K110](K110.md) | 5 | fixed | `scripts/test-install` fails before it installs anything | `test_systemd_accepts_the_units` in `tests/test_install.py` |
| [K122](K122.md) | 5 | open | The crossed faults excuse runs that miss the manual's times | `test_a_death_near_a_restart_of_every_array_delays_no_other_lease` in `tests/test_crossed_faults.py`; `LoneNewcomer.IsGrantedALongDeadHoldersLeaseAtOnce` in `tools/sim/open_bugs/lone_newcomers_test.cc` |
| [K124](K124.md) | 5 | open | Some stories fail with the cache on | `test_stories_of_slow_arrays_pass_with_the_cache_too` in `tests/test_strictness.py` |
| [K125](K125.md) | 5 | open | Some mutations survive their tests, and the whole set has not run with the present timers | `test_the_loss_of_a_defence_is_noticed` in `tests/slow/test_surviving_mutations.py` |
| [K126](K126.md) | 5 | open | Some expected failures are not strict, and the SAN suite has not passed whole | `test_every_expected_failure_is_strict` in `tests/test_strictness.py` |
| [K132](K132.md) | 5 | fixed | The manual and the ledger disagree | `test_the_contract_and_the_promises_call_no_fixed_bug_open` in `tests/test_docs.py` |
| [K133](K133.md) | 5 | fixed | The README lists only the worst bugs, and many files name no finder | `test_the_readme_lists_lost_data_and_wrong_answers_and_links_the_rest`, `test_a_bugs_file_must_tell_its_whole_story` in `tests/test_ledger.py` |
| [K641](K641.md) | 5 | fixed | The stories failed with the cache on, and CI did not run them | `LateReturns.FindRoomOnAnArrayThatIsOwedPages` in `tools/sim/stories/late_returns_test.cc`; `NeededFarDisk.ServesAHostWhoseThirdDiskHasJustFallenSilent` in `tools/sim/stories/large_formats_test.cc` |
| [K642](K642.md) | 5 | fixed | A story waits for an offer that is taken back within a second | `test_a_guest_that_qemu_resumes_by_itself_is_still_guarded` in `tests/libvirt/migration_stories.py` |
| [K643](K643.md) | 5 | open | Limits in the tests were eased | `SlowSecondPaths.DelayNoImageOnAnotherArray` in `tools/sim/open_bugs/slow_second_paths_test.cc`; `NarrowCaches.LetTheWinnersOfAStormWaitForNoLosers` in `tools/sim/open_bugs/narrow_caches_test.cc` |
| [K644](K644.md) | 5 | fixed | Packages that are built on Debian 12 do not install on 13 | `from_deb` in `scripts/test-install` |
| [L22](L22.md) | 5 | fixed | The seeds' operator leaves a disk whose signpost went bad during its repair | `test_a_disk_that_is_damaged_during_its_repair_is_emptied` in `tests/test_past_seeds.py` |
| [L30](L30.md) | 5 | fixed | The judge takes two kinds of cut for one outage | `Majority.PassesAWriteThatLandedBeforeWritesWereCut`, `Majority.CatchesEveryOtherGrantInACutOfReplies`, `Majority.ExcusesNoCutOfAWorkloadAsNoneHoldsReplies` in `tools/judge/checks/checker_test.cc`; `Audit.PassesAGrantWhoseClaimLandedWhileItsRepliesWereHeld`, `Audit.FindsAGrantThatNoWriteCouldHaveEarned` in `tools/sim/world/audit_test.cc` |
| [L36](L36.md) | 5 | fixed | The simulator takes one lease's holder for another's | `Refusals.SayNothingOfTheOtherLeasesOfTheirCall`, `Refusals.AreFoundToNameAGenerationThatWasReleased`, `Refusals.AreFoundToForTheFirstOfSeveralLeases`, `Refusals.AreFoundToForTheLastOfSeveralLeases` in `tools/sim/world/audit_test.cc` |
| [M9](M9.md) | 5 | fixed | The checker reports a breach of promise 5 that did not happen | `Majority.PassesAWriteThatWaitedInAStallBeforeWritesWereCut`, `Majority.CatchesEveryOtherGrantInFaultsThatOverlap` in `tools/judge/checks/checker_test.cc`; `test_a_claim_that_waited_in_a_stall_is_no_breach_when_writes_are_then_cut` in `tests/test_simulator.py` |
| [R170](R170.md) | 5 | fixed | A test that is its own holder can wait for another test's mount | `test_a_daemon_that_a_holder_starts_opens_no_device_in_its_name` in `tests/test_home_cgroup.py` |
| [R370](R370.md) | 5 | fixed | An unfit watchdog is refused only a fence time after the daemon starts | `FeederServerTest.ACheckRefusesAnUnfitDeviceUnlessItIsArmed` in `src/watchdog/feeder/feeder_server_test.cc`; `refusals` in `tools/qemu/devices.py` |
| [R372](R372.md) | 5 | open | An idle daemon takes over 16 MiB | `idle_size` in `tools/qemu/endurance.py` |
| [R722](R722.md) | 5 | fixed | A seed's last checks could begin while a guest was about to move | `test_the_last_checks_wait_for_a_guest_that_is_about_to_move` in `tests/test_past_seeds.py` |
| [R723](R723.md) | 5 | fixed | A seed did not restart daemons that gave way to a late maintenance | `test_hosts_join_after_a_frozen_maintenance_has_woken_and_ended` in `tests/test_past_seeds.py` |
| [R950](R950.md) | 5 | fixed | The test of growth fails if two claims of one host ID both lose | `test_a_cluster_grows_past_its_format_while_a_lease_is_held` in `tests/test_growth.py` |
| [R953](R953.md) | 5 | fixed | The seeds do not restart daemons that a refused maintenance has turned away | `Overhaul::start_hosts` in `tools/sim/seed/overhaul.cc` |
| [S520](S520.md) | 5 | fixed | A host that has failed to start a guest waits for its next turn twice | `Fleet.InASmallClusterTheFirstThreeTriesFollowAtOnce` in `src/ha/fleet_test.cc` |
| [T67](T67.md) | 5 | fixed | The black-box check can never add `--vacated` to a repair | `test_a_refused_repair_is_tried_again_as_the_refusal_says` in `tests/test_blackbox_repair.py` |
| [T302](T302.md) | 5 | fixed | A wait for the wills keeps a host's other requests unanswered | `test_crossed_faults_cost_no_more_than_the_manual_says` in `tests/test_crossed_faults.py` |
| [T303](T303.md) | 5 | fixed | After a restart, the release of an unfinished offer returns while the lease is held | `test_the_release_of_an_offer_that_is_not_yet_made_waits_through_a_restart` in `tests/test_given_up_calls.py` |
| [W12](W12.md) | 5 | fixed | `scripts/test-qemu shut_down` cannot pass | `shut_down` in `tools/qemu/endurance.py` |
| [W14](W14.md) | 5 | fixed | The SAN rig's `attach` can run before the guest has its network card | `main_job_on_nvme` in `tools/san/main_job.py` |
| [W26](W26.md) | 5 | open | On starved hosts or slow disks, an ended holder's lease takes over 5 s to move | `LongChecks.AnEndedHoldersLeaseMovesWithinFiveSecondsOnSlowDisks` in `tools/sim/open_bugs/long_checks_test.cc`; `aio_with_a_reader`, `direct_write_to_nfs_4_0` in `tools/san/outliving_writes.py` |
| [W29](W29.md) | 5 | fixed | One dead guest ends a whole run of the QEMU or SAN suite | `test_a_dead_guest_fails_only_its_own_story` in `tests/test_guest_suites.py` |

<!-- End of the list. -->
