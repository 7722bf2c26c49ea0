add_library(wire STATIC codec.cc mark.cc packed.cc)
target_link_libraries(wire PUBLIC fmt::fmt tl::expected PRIVATE msgpack)

tenure_test(wire_test SOURCES codec_test.cc mark_test.cc released_test.cc LIBRARIES msgpack wire)
tenure_fuzzer(wire_fuzz SOURCES codec_fuzz.cc LIBRARIES wire)

add_library(translate STATIC translate.cc)
target_link_libraries(translate PUBLIC protocol PRIVATE images)
