add_library(ha STATIC
  forecast.cc line.cc packing.cc placer.cc placer_plan.cc placer_shares.cc rescues.cc service.cc view.cc)
target_link_libraries(ha PUBLIC config protocol)

find_package(pugixml REQUIRED)
add_executable(tenure-ha daemon_client.cc main.cc page_watch.cc program.cc starter.cc)
target_link_libraries(tenure-ha PRIVATE guests ha libtenure platform pugixml::pugixml)

tenure_test(ha_test SOURCES fleet_test.cc placement_test.cc test_fleet.cc LIBRARIES ha)
