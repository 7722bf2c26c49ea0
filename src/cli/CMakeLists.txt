add_library(status_view STATIC status_view.cc)
target_link_libraries(status_view PUBLIC base PRIVATE nlohmann_json::nlohmann_json)

add_executable(tenure admin.cc command.cc doctor.cc format.cc main.cc run.cc status.cc supervise.cc)
target_link_libraries(tenure PRIVATE config disk_list doctor libtenure status_view)

tenure_test(cli_test SOURCES status_view_test.cc LIBRARIES status_view)
