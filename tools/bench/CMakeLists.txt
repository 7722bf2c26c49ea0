add_executable(peers_client
  client_main.cc etcd_locks.cc grpc_connection.cc loads.cc locks.cc sanlock_locks.cc tenure_locks.cc)
target_link_libraries(peers_client PRIVATE
  libtenure CLI11::CLI11 fmt::fmt nlohmann_json::nlohmann_json PkgConfig::nghttp2 PkgConfig::sanlock
  asio)

add_executable(peers_watchdogs watchdogs_main.cc)
target_link_libraries(peers_watchdogs PRIVATE watchdog)

set_target_properties(peers_client peers_watchdogs
  PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)

add_executable(client_bench client_bench.cc)
target_link_libraries(client_bench PRIVATE libtenure libtenure_shared wire)
set_target_properties(client_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)

add_executable(sanlock_bench sanlock_bench.cc)
target_link_libraries(sanlock_bench PRIVATE libtenure sanlock_client sanlock_text)
set_target_properties(sanlock_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)

add_executable(read_bench read_bench.cc)
target_link_libraries(read_bench PRIVATE platform CLI11::CLI11)
set_target_properties(read_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
