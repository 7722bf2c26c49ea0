cmake_minimum_required(VERSION 3.25)
include(cmake/compiler.cmake)
project(tenure VERSION 0.3.0 LANGUAGES CXX)
tenure_check_compiler()

include(cmake/options.cmake)
include(cmake/dependencies.cmake)
include(cmake/targets.cmake)

enable_testing()
add_components(src)
# From here on only, so that the product cannot include what tests it.
include_directories(tools)
add_components(tools)

include(cmake/install.cmake)
