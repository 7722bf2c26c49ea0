add_library(lvm STATIC activity.cc calls.cc group.cc groups.cc lock.cc lun_list.cc lun_note.cc
  physical_volumes.cc sectors.cc)
target_link_libraries(lvm PUBLIC guests PRIVATE PkgConfig::xxhash platform protocol)

add_executable(tenure-lvm-sweep sweep_main.cc)
target_link_libraries(tenure-lvm-sweep PRIVATE lvm)
