add_library(config STATIC config.cc image_map.cc misread_words.cc moved_disks.cc
  replace_file.cc)
target_link_libraries(config PUBLIC base CLI11::CLI11 PRIVATE tomlplusplus::tomlplusplus)
target_compile_definitions(config PUBLIC TENURE_CONFIG_FILE="/etc/tenure/tenure.toml")

file(WRITE ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/tenure.toml
  "# The programs in this folder read this file in place of the machine's. Tests need it empty.\n")

tenure_test(config_test SOURCES config_test.cc LIBRARIES config libtenure)
target_compile_definitions(config_test PRIVATE SAMPLE="${PROJECT_SOURCE_DIR}/packaging/tenure.toml")
tenure_fuzzer(config_fuzz SOURCES config_fuzz.cc LIBRARIES config)
