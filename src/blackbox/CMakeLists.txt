add_executable(blackbox-client image_writer.cc main.cc shed.cc)
target_link_libraries(blackbox-client PRIVATE libtenure nlohmann_json::nlohmann_json PkgConfig::nbd)
set_target_properties(blackbox-client PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
