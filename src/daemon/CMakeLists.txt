add_library(disk_list STATIC disk_list.cc)
target_link_libraries(disk_list PUBLIC platform protocol)

add_library(translate STATIC translate.cc)
target_link_libraries(translate PUBLIC protocol)

add_library(clients STATIC census.cc cgroupfs.cc cgroups.cc client_socket.cc connection.cc
  holder_id.cc kernel_writes.cc notebook_file.cc old_sockets.cc peer.cc process.cc
  procfs.cc turns.cc users.cc)
target_link_libraries(clients PUBLIC platform protocol wire PRIVATE PkgConfig::xxhash)

add_executable(tenured daemon.cc event_file.cc host.cc lookups.cc main.cc server.cc session.cc
  session_acquire.cc session_elections.cc session_notes.cc session_release.cc session_reports.cc
  successor.cc ward.cc ward_hold.cc ward_notes.cc wards.cc watched_names.cc watching.cc)
target_link_libraries(tenured PRIVATE clients config disk_list libtenure monitor watchdog)

tenure_test(clients_test SOURCES clients_test.cc LIBRARIES clients)
