add_library(cost_model STATIC costs/array.cc costs/cached_row.cc costs/designs.cc costs/fleet.cc
  costs/loads.cc costs/trial.cc)
target_link_libraries(cost_model PUBLIC base)
add_executable(tenure-cost-model costs/main.cc)
target_link_libraries(tenure-cost-model PRIVATE cost_model CLI11::CLI11)
