add_library(wire STATIC codec.cc mark.cc)
target_link_libraries(wire PUBLIC fmt::fmt tl::expected PRIVATE msgpack)
