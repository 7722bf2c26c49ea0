file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "_(test|fuzz)\\.cc$")
add_library(protocol STATIC ${sources})
target_link_libraries(protocol PUBLIC base PRIVATE PkgConfig::xxhash)
