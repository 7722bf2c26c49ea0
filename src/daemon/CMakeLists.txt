add_library(holder_ledger STATIC holders/bpf.cc holders/ledger.cc)
target_link_libraries(holder_ledger PUBLIC platform)

add_library(clients STATIC holders/array_sessions.cc holders/borrowers.cc holders/census.cc
  holders/cgroupfs.cc holders/close_dates.cc holders/fork_programs.cc holders/fork_record.cc
  holders/storage_ports.cc holders/tracers.cc
  holders/cgroups.cc holders/file_servers.cc holders/holder_id.cc
  holders/image_devices.cc holders/image_writers.cc holders/kernel_writes.cc
  holders/write_count.cc
  holders/block_devices.cc holders/late_writes.cc holders/mounts.cc holders/networks.cc
  holders/lost_writes.cc holders/old_sockets.cc holders/peer.cc holders/process.cc
  holders/mount_watch.cc holders/socket_diag.cc holders/unsent_bytes.cc holders/users.cc
  holders/device_arrays.cc holders/device_calls.cc holders/own_mounts.cc
  holders/flag_notes.cc holders/image_closing.cc holders/image_flags.cc holders/image_openers.cc
  holders/open_count.cc holders/offspring.cc holders/bookmarks.cc holders/mount_ids.cc
  holders/mount_waits.cc holders/shared_wait.cc holders/storage_sockets.cc
  holders/stale_pages.cc restart/notebook_file.cc sessions/client_socket.cc
  sessions/connection.cc sessions/door.cc turns.cc
  wards/open_images.cc wards/write_watch.cc)
target_link_libraries(clients PUBLIC config holder_ledger images platform protocol wire
  PRIVATE PkgConfig::devmapper PkgConfig::mnl PkgConfig::xxhash)

add_executable(tenured daemon.cc event_file.cc host.cc images/bundle_plan.cc
  images/bundle_taker.cc images/bundles.cc images/image_finder.cc
  images/device_rights.cc images/hidden_aliases.cc images/own_view.cc images/protector.cc
  images/relays.cc
  main.cc node_name.cc opening.cc own_disks.cc rescuers.cc restart/kept_routes.cc
  restart/kept_settings.cc restart/moves.cc restart/successor.cc restart/unapplied_settings.cc
  restart/vetting.cc sessions/lost_requests.cc sessions/places.cc sessions/request_checks.cc
  sessions/server.cc sessions/session.cc sessions/session_acquire.cc sessions/session_elections.cc
  sessions/session_devices.cc sessions/session_waiters.cc wards/ward_devices.cc
  sessions/session_images.cc sessions/session_notes.cc sessions/session_offspring.cc
  sessions/session_release.cc sessions/session_reports.cc sessions/session_writers.cc
  sessions/watched_names.cc sessions/watching.cc set_up.cc wards/ward.cc wards/ward_drains.cc
  wards/ward_hold.cc wards/ward_images.cc wards/ward_notes.cc wards/wards.cc
  wards/departure.cc wards/reservations.cc)
target_link_libraries(tenured PRIVATE image_question clients config disk_list libtenure monitor protect watchdog)
add_dependencies(tenured tenure-protect)

tenure_test(clients_test SOURCES clients_test.cc holders/array_sessions_test.cc
  holders/open_count_test.cc
  holders/shared_wait_test.cc holders/device_arrays_test.cc holders/late_writes_test.cc
  holders/fork_record_test.cc holders/mounts_test.cc restart/notebook_file_test.cc LIBRARIES clients)
