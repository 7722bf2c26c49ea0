add_library(sanlock_text STATIC resource.cc state.cc)
target_link_libraries(sanlock_text PUBLIC fmt::fmt tl::expected PRIVATE images)

find_package(pugixml REQUIRED)
add_library(guests STATIC adoption.cc arrays.cc early_opens.cc
  caches.cc devices.cc gates.cc guest_leases.cc
  guest_xml.cc headers.cc images.cc libvirtd.cc mounts.cc notes.cc outputs.cc overlaps.cc own_lease.cc
  patience.cc plugs.cc qcow2.cc releases.cc rewrites.cc save_file.cc saved_guests.cc shared_mounts.cc
  comeback/arrivals.cc comeback/changes.cc comeback/definitions.cc comeback/power_offs.cc
  comeback/persistent.cc comeback/portability.cc comeback/processors.cc comeback/xml.cc
  programs.cc superblocks.cc uses.cc)
target_link_libraries(guests PUBLIC config images libtenure sanlock_text
  PRIVATE platform protect PkgConfig::xxhash pugixml::pugixml wire)

add_library(libvirt_calls OBJECT acquire.cc failure.cc leases.cc lockspaces.cc registration.cc)
target_link_libraries(libvirt_calls PUBLIC guests wire)

add_executable(tenure-libvirt-hook hook_main.cc)
target_link_libraries(tenure-libvirt-hook PRIVATE guests platform)

add_executable(tenure-libvirt-guard
  guard/departures.cc guard/gains.cc guard/helpers.cc guard/main.cc guard/permits.cc
  guard/changes.cc guard/pools.cc guard/reverts.cc guard/saves.cc guard/writes.cc)
target_link_libraries(tenure-libvirt-guard PRIVATE guests platform)
add_library(tenure-libvirt-preload MODULE
  preload/calls.cc preload/guard.cc preload/guests.cc preload/naming.cc preload/permit.cc
  preload/changes.cc preload/pools.cc preload/restores.cc preload/standing.cc preload/volumes.cc
  preload/work.cc preload/writes.cc)
add_dependencies(tenure-libvirt-preload tenure-libvirt-guard)
set_target_properties(tenure-libvirt-guard tenure-libvirt-preload PROPERTIES PREFIX ""
  RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/libexec/tenure
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/libexec/tenure)
foreach(file hosts.py known.txt main.py names.py trials.py)
  configure_file(qualify/${file} ${PROJECT_BINARY_DIR}/libexec/tenure/qualify/${file} COPYONLY)
endforeach()

tenure_test(libvirt_test SOURCES state_test.cc LIBRARIES guests)
tenure_fuzzer(state_fuzz SOURCES state_fuzz.cc LIBRARIES sanlock_text)
