include(GoogleTest)

# Adds each folder under `root` that has a CMakeLists.txt.
function(add_components root)
  file(GLOB_RECURSE lists CONFIGURE_DEPENDS ${root}/CMakeLists.txt)
  foreach(list IN LISTS lists)
    cmake_path(GET list PARENT_PATH folder)
    add_subdirectory(${folder})
  endforeach()
endfunction()

# Defines TENURE_VERSION for these sources alone, so that a new version does not rebuild the others.
function(tell_version)
  get_directory_property(components SUBDIRECTORIES)
  set_property(SOURCE ${ARGN} DIRECTORY ${components}
    APPEND PROPERTY COMPILE_DEFINITIONS TENURE_VERSION="${PROJECT_VERSION}"
    TENURE_VERSION_NUMBERS=${PROJECT_VERSION_MAJOR},${PROJECT_VERSION_MINOR},${PROJECT_VERSION_PATCH})
endfunction()

# tenure_test(NAME SOURCES a_test.cc ... LIBRARIES lib ... [WILL_FAIL])
# With WILL_FAIL, each test shows an open bug. ctest fails if it passes, or fails for another reason
# that tools/sim/breaches.h can tell.
function(tenure_test name)
  cmake_parse_arguments(arg "WILL_FAIL" "" "SOURCES;LIBRARIES" ${ARGN})
  add_executable(${name} ${arg_SOURCES})
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tools)
  target_link_libraries(${name} PRIVATE ${arg_LIBRARIES} GTest::gmock GTest::gtest_main)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  if(arg_WILL_FAIL)
    set(inverted PROPERTIES PASS_REGULAR_EXPRESSION "1.FAILED.TEST"
      FAIL_REGULAR_EXPRESSION "breach.of.safety|expected.breach.did.not.show")
  endif()
  gtest_discover_tests(${name} DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 ${inverted})
endfunction()

# tenure_fuzzer(NAME SOURCES a_fuzz.cc LIBRARIES lib ...)
# Other builds compile it without linking, so that it cannot rot and clang-tidy sees it.
function(tenure_fuzzer name)
  cmake_parse_arguments(arg "" "" "SOURCES;LIBRARIES" ${ARGN})
  if(TENURE_FUZZ)
    add_executable(${name} ${arg_SOURCES})
    target_link_options(${name} PRIVATE -fsanitize=fuzzer)
    set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/fuzz)
  else()
    add_library(${name} OBJECT ${arg_SOURCES})
  endif()
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tools)
  target_link_libraries(${name} PRIVATE ${arg_LIBRARIES})
endfunction()
