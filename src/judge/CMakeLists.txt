add_library(judge STATIC
  json_lines.cc workload.cc workload_reader.cc workload_writer.cc history.cc history_file.cc
  holdings.cc outages.cc checker.cc
  report.cc report_io.cc report_moves.cc report_tags.cc summary.cc
  script.cc generators.cc chaos.cc commands.cc)
target_link_libraries(judge
  PUBLIC base protocol CLI11::CLI11 nlohmann_json::nlohmann_json
  PRIVATE simdjson::simdjson ZLIB::ZLIB)
