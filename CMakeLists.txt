cmake_minimum_required(VERSION 3.25)
include(cmake/compiler.cmake)
project(tenure VERSION 0.5.0 LANGUAGES CXX)
tenure_check_compiler()

include(cmake/options.cmake)
include(cmake/dependencies.cmake)
include(cmake/targets.cmake)

enable_testing()
add_components(src)
# From here on only, so that the product cannot include what tests it.
include_directories(tools)
add_components(tools)

tell_version(src/cli/main.cc src/client/c_api/calls.cc src/daemon/main.cc src/monitor/metrics.cc
  src/base/release.cc src/ha/main.cc src/protect/main.cc src/watchdog/main.cc
  tools/disk/main.cc tools/lab/machines/messages.cc tools/lab/main.cc)
if(TENURE_PRECOMPILE)
  include(cmake/precompiled.cmake)
endif()

include(cmake/install.cmake)
