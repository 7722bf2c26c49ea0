add_library(status_view STATIC
  status/disk_loss.cc status/status_facts.cc status/status_json.cc status/status_view.cc)
target_link_libraries(status_view PUBLIC base images libtenure nlohmann_json::nlohmann_json)

add_library(guest_view STATIC guests/guest_report.cc guests/guest_view.cc top/screen.cc)
target_link_libraries(guest_view PUBLIC ha status_view)
tenure_test(guest_view_test SOURCES guests/guest_view_test.cc top/screen_test.cc LIBRARIES guest_view)

add_executable(tenure admin.cc adopt.cc follow_mounts.cc libvirt.cc
  ask_daemon.cc capacity.cc command.cc connect.cc cordon.cc doctor.cc dump.cc format.cc
  lost.cc main.cc maintain.cc messages.cc metrics.cc node.cc observe.cc path_names.cc run/job.cc run/keeper.cc
  run/left_mounts.cc run/lent_socket.cc run/named_devices.cc run/page_notes.cc run/run.cc
  run/service_commands.cc run/started_guests.cc run/supervise.cc status/status.cc
  can_stop.cc disk_changes.cc followed_disks.cc
  events/events.cc events/history.cc serve/api.cc serve/serve.cc)
target_link_libraries(tenure PRIVATE PkgConfig::mount config disk_list doctor guests ha holder_ledger http_server image_question inspection libtenure status_view wire)

target_sources(tenure PRIVATE planned/destinations.cc planned/drain.cc planned/migrator.cc
  planned/park.cc planned/survey.cc planned/trip.cc planned/work.cc)
target_sources(tenure PRIVATE guests/guests.cc top/looks.cc top/top.cc)
target_link_libraries(tenure PRIVATE PkgConfig::ncurses guest_view)

tenure_test(cli_test SOURCES status/status_view_test.cc LIBRARIES status_view)
