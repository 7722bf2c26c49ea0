# The feeding rule and the device model, with no clock or socket.
add_library(feeder STATIC devices/device_model.cc feeder/feeder.cc)
target_link_libraries(feeder PUBLIC base)

add_library(watchdog STATIC backstop.cc devices/device_facts.cc devices/drivers.cc
  devices/linux_device.cc devices/parking.cc devices/stand_in_device.cc devices/stand_in_server.cc
  devices/state_file.cc feeder/feeder_client.cc feeder/feeder_server.cc feeder/incarnation.cc
  line_socket.cc messages.cc systemd.cc test_fire.cc)
target_link_libraries(watchdog PUBLIC feeder platform resets)

add_executable(tenure-watchdog main.cc)
target_link_libraries(tenure-watchdog PRIVATE config watchdog)
# One runs on every host, and has no use for libnbd.
target_link_options(tenure-watchdog PRIVATE -Wl,--as-needed)

tenure_test(watchdog_test SOURCES backstop_test.cc devices/device_test.cc feeder/feeder_test.cc
  feeder/feeder_server_test.cc program_test.cc LIBRARIES protocol watchdog)
target_compile_definitions(watchdog_test PRIVATE TENURE_WATCHDOG="$<TARGET_FILE:tenure-watchdog>")
add_dependencies(watchdog_test tenure-watchdog)
