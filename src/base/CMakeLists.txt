add_library(base STATIC scheduler.cc)
target_link_libraries(base PUBLIC fmt::fmt tl::expected)
