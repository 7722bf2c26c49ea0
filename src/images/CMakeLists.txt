# libtenure holds this part too.
add_library(location STATIC location.cc)
target_link_libraries(location PUBLIC fmt::fmt)

add_library(images STATIC leases.cc lock_arrays.cc stacks.cc storage.cc)
target_link_libraries(images PUBLIC location PRIVATE md platform)

tenure_test(images_test SOURCES storage_test.cc LIBRARIES images)
