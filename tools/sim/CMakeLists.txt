add_library(sim STATIC
  world/array.cc world/audit.cc world/boot.cc world/buffer_pool.cc
  world/clients.cc world/conduct.cc world/connection.cc
  world/context.cc world/daemon.cc world/endurance.cc world/faults.cc world/fence.cc world/image_writer.cc
  world/luns.cc world/process.cc world/runtime.cc world/storage.cc world/timeline.cc world/traps.cc world/world.cc
  seed/ambush.cc
  seed/caretaker.cc seed/contents.cc seed/drills.cc seed/hazards.cc seed/hazards_of_the_hidden.cc seed/load.cc seed/minority.cc seed/nemesis.cc
  seed/plan.cc seed/rare_strikes.cc seed/recovery.cc seed/seed.cc seed/sickness.cc seed/strikes.cc seed/sweep.cc
  seed/handover_recovery.cc seed/lost_histories.cc seed/moves.cc seed/overhaul.cc seed/retiming.cc
  seed/voting.cc seed/resizing.cc
  seed/cache_races.cc seed/cache_strikes.cc world/instant_rival.cc
  seed/guests.cc world/lost_audit.cc
  world/client_checks.cc world/client_guests.cc
  world/client_offers.cc world/client_restarts.cc world/client_together.cc world/handover.cc world/offer_conduct.cc
  seed/share_recovery.cc seed/watch_recovery.cc
  world/client_watches.cc world/share_conduct.cc world/values.cc
  replay.cc story.cc)
target_link_libraries(sim PUBLIC disk_queue feeder judge protocol sector_parts Threads::Threads)

add_executable(tenure-sim main.cc)
target_link_libraries(tenure-sim PRIVATE sim)

tenure_test(sim_test
  SOURCES breaches_test.cc replay_test.cc seed/seed_test.cc world/audit_test.cc
    world/connection_test.cc world/storage_test.cc
  LIBRARIES sim)
file(GLOB stories CONFIGURE_DEPENDS stories/*_test.cc)
tenure_test(story_test SOURCES ${stories} LIBRARIES inspection sim ZLIB::ZLIB)
tenure_test(mass_restart_test SOURCES guests/mass_restarts_test.cc LIBRARIES ha sim translate)
file(GLOB open_bugs CONFIGURE_DEPENDS open_bugs/*_test.cc)
tenure_test(open_bug_test SOURCES ${open_bugs} ${PROJECT_SOURCE_DIR}/src/ha/test_fleet.cc
  LIBRARIES ha inspection sim WILL_FAIL)
# Stories spend their time in the libraries, and optimising them would double their build's.
target_compile_options(story_test PRIVATE -O0)
target_compile_options(open_bug_test PRIVATE -O0)
set_source_files_properties(stories/upgrade_test.cc PROPERTIES
  COMPILE_DEFINITIONS OLD_DISKS="${PROJECT_SOURCE_DIR}/tests/format")

# The fixed sample, in slices that ctest runs side by side. Sanitizers are ten times slower.
if(TENURE_SANITIZE)
  set(slice 150)
else()
  set(slice 1500)
endif()
foreach(index RANGE 7)
  math(EXPR from "${index} * ${slice}")
  add_test(NAME Seeds.From${from} COMMAND tenure-sim seeds --from ${from} --count ${slice} --jobs 2)
endforeach()
# Seeds from here on also draw the rare faults.
add_test(NAME Seeds.From12000 COMMAND tenure-sim seeds --from 12000 --count ${slice} --jobs 2)
# And from here on, hosts hold hundreds of leases each.
math(EXPR dense "${slice} / 5")
add_test(NAME Seeds.Dense COMMAND tenure-sim seeds --from 1000000 --count ${dense} --jobs 2)
# And from here on, disks are voted out and back in.
math(EXPR voting "${slice} / 6")
add_test(NAME Seeds.Voting COMMAND tenure-sim seeds --from 2000000 --count ${voting} --jobs 2)
# And from here on, their number changes.
add_test(NAME Seeds.Resizing COMMAND tenure-sim seeds --from 8000000 --count ${voting} --jobs 2)
# And from here on, they also move to new addresses.
add_test(NAME Seeds.Replacing COMMAND tenure-sim seeds --from 9000000 --count ${voting} --jobs 2)
foreach(from 0 1500 12000)
  add_test(NAME Seeds.OnLunsFrom${from}
    COMMAND tenure-sim seeds --luns --from ${from} --count ${slice} --jobs 2)
endforeach()

# These keep no real time, so scripts/test runs them when the CPU is idle, and the longest first.
set_directory_properties(PROPERTIES LABELS simulated)
get_directory_property(slices TESTS)
set_tests_properties(${slices} PROPERTIES COST 100)
