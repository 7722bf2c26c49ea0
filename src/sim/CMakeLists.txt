add_library(sim STATIC
  world/array.cc world/audit.cc world/boot.cc world/budget.cc world/clients.cc world/connection.cc
  world/context.cc world/daemon.cc world/faults.cc world/fence.cc world/image_writer.cc
  world/process.cc world/runtime.cc world/storage.cc world/timeline.cc world/traps.cc world/world.cc
  seed/caretaker.cc seed/contents.cc seed/drills.cc seed/load.cc seed/minority.cc seed/nemesis.cc
  seed/plan.cc seed/recovery.cc seed/seed.cc seed/strikes.cc seed/sweep.cc
  replay.cc story.cc)
target_link_libraries(sim PUBLIC feeder judge protocol Threads::Threads)

add_executable(tenure-sim main.cc)
target_link_libraries(tenure-sim PRIVATE sim)
