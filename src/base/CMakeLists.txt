add_library(base STATIC release.cc scheduler.cc)
target_link_libraries(base PUBLIC fmt::fmt tl::expected)

tenure_test(base_test SOURCES batcher_test.cc elevator_test.cc names_test.cc scheduler_test.cc
  LIBRARIES base)
