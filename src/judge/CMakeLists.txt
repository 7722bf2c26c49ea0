add_library(judge STATIC
  json_lines.cc workload.cc workload_reader.cc workload_writer.cc history.cc history_file.cc
  holdings.cc outages.cc all_or_none.cc checker.cc
  report.cc report_io.cc report_moves.cc report_restarts.cc report_tags.cc summary.cc
  script.cc generators.cc chaos.cc commands.cc
  timeline/chart.cc timeline/drawing.cc timeline/faults.cc timeline/hosts.cc timeline/leases.cc
  timeline/svg.cc timeline/timeline.cc)
target_link_libraries(judge
  PUBLIC base protocol CLI11::CLI11 nlohmann_json::nlohmann_json
  PRIVATE simdjson::simdjson ZLIB::ZLIB)

tenure_test(judge_test
  SOURCES checker_test.cc commands_test.cc generators_test.cc history_test.cc report_test.cc
    all_or_none_test.cc skew_test.cc workload_test.cc
  LIBRARIES judge)
tenure_fuzzer(judge_files_fuzz SOURCES files_fuzz.cc LIBRARIES judge)
