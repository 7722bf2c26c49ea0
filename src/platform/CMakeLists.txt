add_library(platform STATIC alarm.cc event_loop.cc log.cc unix_socket.cc)
target_link_libraries(platform PUBLIC base asio PRIVATE spdlog::spdlog)
