# What the lab and its clients share.
add_library(lab_common STATIC client/order.cc image_area.cc machines/far_clock.cc
  machines/share.cc os/channel.cc os/process.cc os/process_tree.cc records.cc)
target_link_libraries(lab_common PUBLIC asio disk_client judge nlohmann_json::nlohmann_json)

add_executable(tenure-lab
  cluster/array.cc cluster/arrays.cc cluster/bench.cc cluster/changes.cc cluster/cluster.cc cluster/host.cc
  cluster/handovers.cc cluster/host_folder.cc cluster/stand_in_disk.cc cluster/stock_disk.cc
  cluster/stock_server.cc machines/admission.cc
  machines/hub.cc machines/messages.cc machines/part.cc machines/seats.cc main.cc out_folder.cc
  remote.cc replay.cc replayer.cc session.cc up.cc)
target_link_libraries(tenure-lab PRIVATE CLI11::CLI11 disk_server lab_common platform watchdog ZLIB::ZLIB)

add_executable(tenure-lab-client
  client/holdings.cc client/image_disk.cc client/image_writer.cc client/main.cc
  client/own_drain.cc client/player.cc client/player_offers.cc)
target_link_libraries(tenure-lab-client PRIVATE CLI11::CLI11 lab_common libtenure platform)

add_executable(tenure-lab-guests guests/guests.cc guests/main.cc)
target_link_libraries(tenure-lab-guests PRIVATE CLI11::CLI11 lab_common libtenure platform)

# Static, or the starts of 800 hosts would queue for one kernel's locks on the shared libraries.
add_executable(tenure-lab-start guests/start.cc)
target_compile_options(tenure-lab-start PRIVATE -fno-sanitize=all)
target_link_options(tenure-lab-start PRIVATE -fno-sanitize=all -static)
add_dependencies(tenure-lab-guests tenure-lab-start)

# Not instrumented: it is preloaded into programs that have no sanitizer, such as a guest's shell.
add_library(tenure-lab-clock MODULE skewed_clock.cc)
target_compile_options(tenure-lab-clock PRIVATE -fno-sanitize=all)
target_link_options(tenure-lab-clock PRIVATE -fno-sanitize=all)
set_target_properties(tenure-lab-clock
  PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/tenure)

add_dependencies(tenure-lab tenure-lab-client tenure-lab-clock)

tenure_test(lab_test SOURCES client/order_test.cc image_area_test.cc machines/far_clock_test.cc
  os/process_test.cc records_test.cc
  LIBRARIES lab_common)
