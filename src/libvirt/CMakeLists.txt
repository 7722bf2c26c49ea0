add_library(sanlock_text STATIC resource.cc state.cc)
target_link_libraries(sanlock_text PUBLIC fmt::fmt tl::expected)

# It has a folder of its own, so that no other program's search path finds it in sanlock's place.
add_library(sanlock_client SHARED failure.cc leases.cc lockspaces.cc registration.cc unsupported.cc)
target_link_libraries(sanlock_client PRIVATE libtenure sanlock_text wire)
target_link_options(sanlock_client PRIVATE -Wl,--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports)
set_target_properties(sanlock_client PROPERTIES
  SOVERSION 1 LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/libvirt)

find_package(pugixml REQUIRED)
add_executable(tenure-libvirt-hook hook_main.cc guest_xml.cc)
target_link_libraries(tenure-libvirt-hook PRIVATE libtenure platform sanlock_text pugixml::pugixml)

tenure_test(libvirt_test SOURCES state_test.cc LIBRARIES sanlock_text)
tenure_fuzzer(state_fuzz SOURCES state_fuzz.cc LIBRARIES sanlock_text)
