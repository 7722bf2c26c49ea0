# Both find memory errors that a plain build hides; no gain was measured. They are off because they
# slow the build and the programs (see docs/dev/testing.md). Turn them on for tests, through
# the asan, tsan and fuzz presets, and never for a host. No journal entry weighs them.
set(TENURE_SANITIZE "" CACHE STRING "Sanitizers to build with, such as address,undefined")
option(TENURE_FUZZ "Build the fuzzers, and instrument everything for them" OFF)
option(TENURE_PRECOMPILE "Precompile headers, as the presets do" OFF)
option(TENURE_WERROR "Treat warnings as errors" ON)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)

add_compile_options(-Wall -Wextra $<$<BOOL:${TENURE_WERROR}>:-Werror> -Wno-missing-field-initializers)
add_link_options(-fuse-ld=lld)
include_directories(${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/include)

if(TENURE_SANITIZE)
  add_compile_options(-fsanitize=${TENURE_SANITIZE} -fno-sanitize-recover=all)
  add_compile_definitions(_GLIBCXX_ASSERTIONS)
  add_link_options(-fsanitize=${TENURE_SANITIZE})
endif()
if(TENURE_FUZZ)
  add_compile_options(-fsanitize=fuzzer-no-link)
endif()
