add_library(status_view STATIC status_facts.cc status_json.cc status_view.cc)
target_link_libraries(status_view PUBLIC base nlohmann_json::nlohmann_json)

add_executable(tenure admin.cc ask_daemon.cc command.cc connect.cc doctor.cc dump.cc format.cc
  main.cc maintain.cc metrics.cc job.cc messages.cc observe.cc run.cc status.cc supervise.cc)
target_link_libraries(tenure PRIVATE config disk_list doctor exporter inspection libtenure status_view wire)

tenure_test(cli_test SOURCES status_view_test.cc LIBRARIES status_view)
