add_library(doctor STATIC
  doctor.cc failover_checks.cc guest_checks.cc label_checks.cc mount_checks.cc
  path_checks.cc queue_checks.cc program_checks.cc protection_checks.cc
  setting_checks.cc system_checks.cc watchdog_checks.cc)
target_link_libraries(doctor PUBLIC config PRIVATE disk_list guests protect resets sector_parts watchdog PkgConfig::mount nlohmann_json::nlohmann_json)

tenure_test(doctor_test SOURCES doctor_test.cc failover_checks_test.cc LIBRARIES doctor platform)
