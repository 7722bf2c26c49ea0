# The simulator with the rival's ballots. The overlay makes the node and its request queue use them,
# and these objects come before the protocol library's own.
add_executable(tenure-sim-rival
  acceptor.cc ballots.cc bucket.cc courtesy.cc entries.cc flags.cc voter.cc
  ../protocol/leases/leases.cc ../protocol/node.cc ../sim/main.cc)
target_include_directories(tenure-sim-rival BEFORE PRIVATE overlay)
target_link_libraries(tenure-sim-rival PRIVATE sim)
