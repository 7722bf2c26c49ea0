file(GLOB sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "_test\\.cc$")
# It is installed alone, so it holds the wire and the looking up of paths too.
add_library(libtenure STATIC ${sources} $<TARGET_OBJECTS:location> $<TARGET_OBJECTS:wire>)
set_target_properties(libtenure PROPERTIES OUTPUT_NAME tenure)
target_link_libraries(libtenure PUBLIC tl::expected PRIVATE wire)

tenure_test(client_test SOURCES async_client_test.cc client_test.cc holdings_test.cc
  unanswered_test.cc  LIBRARIES libtenure wire)

foreach(program proxy_manager scope_client)
  add_executable(${program} ${program}_test.cc)
  target_link_libraries(${program} PRIVATE libtenure)
  set_target_properties(${program} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
endforeach()
