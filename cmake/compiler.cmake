# Included before project(). Debian 12's own g++ 12 is reported to free a temporary twice inside a
# co_await expression, and a daemon that crashes can get its host reset.
if(NOT DEFINED CMAKE_CXX_COMPILER AND NOT DEFINED ENV{CXX})
  find_program(TENURE_CLANG NAMES clang++-19 clang++)
  if(TENURE_CLANG)
    set(CMAKE_CXX_COMPILER ${TENURE_CLANG})
  endif()
endif()
set(CMAKE_CXX_FLAGS_INIT "-O2 -g1")

function(tenure_check_compiler)
  if(NOT CMAKE_CXX_COMPILER_ID STREQUAL "Clang" OR CMAKE_CXX_COMPILER_VERSION VERSION_LESS 19)
    message(FATAL_ERROR
      "Tenure needs clang 19 or later, not ${CMAKE_CXX_COMPILER_ID} ${CMAKE_CXX_COMPILER_VERSION}. "
      "On Debian 12, scripts/setup installs it and the libraries. Then run:\n"
      "  cmake --fresh -B ${CMAKE_BINARY_DIR} -DCMAKE_CXX_COMPILER=clang++-19")
  endif()
endfunction()
