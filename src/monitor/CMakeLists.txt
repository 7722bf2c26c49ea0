add_library(exposition STATIC exposition.cc)
target_link_libraries(exposition PUBLIC base)

add_library(http_server STATIC http_server.cc)
target_link_libraries(http_server PUBLIC exposition PRIVATE asio PkgConfig::microhttpd)

add_library(monitor STATIC
  event_wording.cc health_log.cc lease_log.cc metrics.cc monitor.cc sector_check.cc)
target_link_libraries(monitor PUBLIC protocol wire PRIVATE exposition sector_parts translate)

tenure_test(monitor_test SOURCES deaths_test.cc lease_log_test.cc LIBRARIES monitor)
