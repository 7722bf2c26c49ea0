add_library(libtenure STATIC async_client.cc channel.cc client.cc)
set_target_properties(libtenure PROPERTIES OUTPUT_NAME tenure)
target_link_libraries(libtenure PUBLIC tl::expected PRIVATE wire)
