add_library(judge STATIC
  checker.cc history.cc history_file.cc holdings.cc json_lines.cc outages.cc workload.cc
  workload_reader.cc workload_writer.cc)
target_link_libraries(judge
  PUBLIC base protocol CLI11::CLI11 nlohmann_json::nlohmann_json
  PRIVATE simdjson::simdjson ZLIB::ZLIB)
