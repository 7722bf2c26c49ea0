cmake_minimum_required(VERSION 3.25)
include(cmake/compiler.cmake)
project(tenure VERSION 0.1.0 LANGUAGES CXX)
tenure_check_compiler()

include(cmake/options.cmake)
include(cmake/dependencies.cmake)
include(cmake/targets.cmake)

enable_testing()
file(GLOB components CONFIGURE_DEPENDS src/*/CMakeLists.txt)
foreach(component IN LISTS components)
  cmake_path(GET component PARENT_PATH folder)
  add_subdirectory(${folder})
endforeach()

include(cmake/install.cmake)
