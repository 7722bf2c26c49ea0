add_library(platform STATIC
  alarm.cc buffer_pool.cc event_loop.cc log.cc nbd_address.cc nbd_disk.cc nbd_link.cc open_disk.cc
  unix_socket.cc)
target_link_libraries(platform PUBLIC base asio PRIVATE PkgConfig::nbd spdlog::spdlog)

tenure_test(platform_test SOURCES event_loop_test.cc nbd_disk_test.cc LIBRARIES platform)
