# The feeding rule and the device model, with no clock or socket.
add_library(feeder STATIC device_model.cc feeder.cc)
target_link_libraries(feeder PUBLIC base)

add_library(watchdog STATIC
  device_facts.cc feeder_client.cc feeder_server.cc incarnation.cc line_socket.cc linux_device.cc
  messages.cc parking.cc stand_in_device.cc stand_in_server.cc state_file.cc
  suspend_guard.cc test_fire.cc)
target_link_libraries(watchdog PUBLIC feeder platform resets)

add_executable(tenure-watchdog main.cc)
target_link_libraries(tenure-watchdog PRIVATE config watchdog)
# One runs on every host, and has no use for libnbd.
target_link_options(tenure-watchdog PRIVATE -Wl,--as-needed)

tenure_test(watchdog_test SOURCES device_test.cc feeder_test.cc program_test.cc
  LIBRARIES protocol watchdog)
target_compile_definitions(watchdog_test PRIVATE TENURE_WATCHDOG="$<TARGET_FILE:tenure-watchdog>")
add_dependencies(watchdog_test tenure-watchdog)
