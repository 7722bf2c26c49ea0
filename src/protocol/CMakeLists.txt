file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "_(test|fuzz)\\.cc$")
add_library(protocol STATIC ${sources})
target_link_libraries(protocol PUBLIC base PRIVATE msgpack PkgConfig::xxhash PkgConfig::zstd)

file(GLOB_RECURSE tests CONFIGURE_DEPENDS *_test.cc)
tenure_test(protocol_test SOURCES ${tests} LIBRARIES protocol)
tenure_fuzzer(protocol_sector_fuzz SOURCES layout/sector_fuzz.cc LIBRARIES protocol)
tenure_fuzzer(protocol_node_fuzz SOURCES node_fuzz.cc LIBRARIES sim)
