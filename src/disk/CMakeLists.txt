add_library(disk_client STATIC command.cc control_client.cc export_name.cc image_sector.cc)
target_link_libraries(disk_client PUBLIC base protocol PRIVATE platform nlohmann_json::nlohmann_json)

add_library(disk_server STATIC
  budget.cc connection.cc control_server.cc faults.cc file.cc group_commit.cc late_writes.cc
  medium.cc nbd_parser.cc pacer.cc pipeline.cc records.cc server.cc store.cc worker.cc)
target_link_libraries(disk_server PUBLIC disk_client asio nlohmann_json::nlohmann_json PRIVATE platform)

add_executable(tenure-disk main.cc)
target_link_libraries(tenure-disk PRIVATE disk_server CLI11::CLI11)

add_executable(tenure-disk-bench bench.cc)
target_link_libraries(tenure-disk-bench PRIVATE CLI11::CLI11 fmt::fmt PkgConfig::nbd)
set_target_properties(tenure-disk-bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)

tenure_test(disk_test
  SOURCES budget_test.cc command_test.cc control_client_test.cc pipeline_test.cc records_test.cc
          store_test.cc
  LIBRARIES disk_server)
tenure_fuzzer(disk_command_fuzz SOURCES command_fuzz.cc LIBRARIES disk_client)
tenure_fuzzer(disk_nbd_parser_fuzz SOURCES nbd_parser_fuzz.cc LIBRARIES disk_server)
