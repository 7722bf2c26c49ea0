add_executable(peers_client
  client_main.cc etcd_locks.cc grpc_connection.cc loads.cc locks.cc sanlock_locks.cc tenure_locks.cc)
target_link_libraries(peers_client PRIVATE
  libtenure CLI11::CLI11 fmt::fmt nlohmann_json::nlohmann_json PkgConfig::nghttp2 PkgConfig::sanlock
  asio)

add_executable(peers_watchdogs watchdogs_main.cc)
target_link_libraries(peers_watchdogs PRIVATE watchdog)

set_target_properties(peers_client peers_watchdogs
  PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
