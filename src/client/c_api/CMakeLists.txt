# libtenure.so.1, which exports the C interface and nothing else.
add_library(libtenure_shared SHARED arguments.cc calls.cc results.cc)
set(exports ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
set_target_properties(libtenure_shared PROPERTIES
  OUTPUT_NAME tenure SOVERSION 1 VERSION 1.0.0 LINK_DEPENDS ${exports})
target_link_libraries(libtenure_shared PRIVATE libtenure fmt::fmt)
# A thread may still be delivering a cancelled release, so dlclose must not unmap the code.
target_link_options(libtenure_shared PRIVATE LINKER:-z,nodelete
  LINKER:--version-script=${exports} LINKER:--no-undefined-version)

# Others build these. As targets they have the compile commands that clang-tidy needs.
if(TENURE_WERROR AND NOT TENURE_SANITIZE)
  enable_language(C)
  pkg_check_modules(python IMPORTED_TARGET python3)
  file(GLOB c_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/examples/*.c
    ${PROJECT_SOURCE_DIR}/python/native/*.c ${PROJECT_SOURCE_DIR}/tests/c_client.c)
  add_library(c_files OBJECT EXCLUDE_FROM_ALL ${c_files})
  target_include_directories(c_files SYSTEM PRIVATE ${python_INCLUDE_DIRS})
  target_compile_options(c_files PRIVATE -Wno-unused-parameter)
endif()
