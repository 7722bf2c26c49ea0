pkg_check_modules(uring REQUIRED IMPORTED_TARGET liburing)

add_executable(blackbox-client image_writer.cc kernel_write.cc main.cc shed.cc)
target_link_libraries(blackbox-client
  PRIVATE libtenure nlohmann_json::nlohmann_json PkgConfig::nbd PkgConfig::uring)
set_target_properties(blackbox-client PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

add_library(blackbox-clock MODULE host_clock.cc)
# Programs that have no sanitizer load it too.
target_compile_options(blackbox-clock PRIVATE -fno-sanitize=all)
target_link_options(blackbox-clock PRIVATE -fno-sanitize=all LINKER:--as-needed)
set_target_properties(blackbox-clock PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
add_dependencies(blackbox-client blackbox-clock)
