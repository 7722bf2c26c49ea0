add_library(platform STATIC
  alarm.cc buffer_pool.cc direct_disk.cc direct_file.cc event_loop.cc io_rings.cc io_threads.cc
  listener.cc log.cc log_queue.cc nbd_address.cc nbd_cut_watch.cc nbd_disk.cc nbd_link.cc
  open_disk.cc residence.cc slots.cc unix_socket.cc)
target_link_libraries(platform PUBLIC base asio PRIVATE PkgConfig::nbd)

tenure_test(platform_test SOURCES buffer_pool_test.cc direct_disk_test.cc event_loop_test.cc
  log_queue_test.cc nbd_disk_test.cc LIBRARIES disk_client platform)
target_compile_definitions(platform_test PRIVATE TENURE_DISK="$<TARGET_FILE:tenure-disk>")
add_dependencies(platform_test tenure-disk)

add_executable(read_bench read_bench.cc)
target_link_libraries(read_bench PRIVATE platform CLI11::CLI11)
set_target_properties(read_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
