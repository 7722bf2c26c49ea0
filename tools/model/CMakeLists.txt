add_library(cost_model STATIC costs/array.cc costs/boot.cc costs/cached_row.cc costs/designs.cc
  costs/fleet.cc costs/loads.cc costs/steps.cc costs/trial.cc)
target_link_libraries(cost_model PUBLIC base)
add_executable(tenure-cost-model costs/main.cc)
target_link_libraries(tenure-cost-model PRIVATE cost_model CLI11::CLI11)

add_library(cache_model STATIC cache/ballots.cc cache/cells.cc cache/finder.cc cache/gather.cc
  cache/head.cc cache/host.cc cache/instant_rival.cc
  cache/judge.cc cache/ledger.cc cache/losses.cc cache/page_audit.cc
  cache/run.cc cache/screen.cc cache/trip.cc cache/trust.cc)
target_link_libraries(cache_model PUBLIC base)
add_executable(tenure-cache-model cache/main.cc)
target_link_libraries(tenure-cache-model PRIVATE cache_model CLI11::CLI11)

tenure_test(model_test SOURCES cache/rules_test.cc costs/loads_test.cc
  LIBRARIES cache_model cost_model)
set_directory_properties(PROPERTIES LABELS simulated)
