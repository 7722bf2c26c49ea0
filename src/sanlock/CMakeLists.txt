# It has a folder of its own, so that no other program's search path finds it in sanlock's place.
add_library(sanlock_client SHARED calls.cc unsupported.cc)
target_link_libraries(sanlock_client PRIVATE libvirt_calls lvm)
target_link_options(sanlock_client PRIVATE
  -Wl,--as-needed -Wl,--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports)
set_target_properties(sanlock_client PROPERTIES
  SOVERSION 1 LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/libvirt)
