add_library(protocol STATIC timers.cc types.cc)
target_link_libraries(protocol PUBLIC base PRIVATE PkgConfig::xxhash)
