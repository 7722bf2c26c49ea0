# libtenure holds this part too.
add_library(location STATIC location.cc)
target_link_libraries(location PUBLIC fmt::fmt)

add_library(images STATIC blocking_calls.cc carried_names.cc lvm_labels.cc
  failure_counts.cc files_by_path.cc leases.cc lock_arrays.cc network_disks.cc open_files.cc
  read_only.cc renames.cc stacks.cc storage.cc)
target_link_libraries(images PUBLIC location PRIVATE md platform)

tenure_test(images_test SOURCES failure_counts_test.cc network_disks_test.cc storage_test.cc
  LIBRARIES images)

add_library(image_question STATIC image_question.cc)
target_link_libraries(image_question PUBLIC images)
