add_library(images STATIC storage.cc)
target_link_libraries(images PRIVATE platform)

tenure_test(images_test SOURCES storage_test.cc LIBRARIES images)
