add_library(protect STATIC exemptions.cc family.cc notes.cc settle.cc)
target_link_libraries(protect PUBLIC config images PRIVATE platform protocol)

add_executable(tenure-protect main.cc)
target_link_libraries(tenure-protect PRIVATE platform protect)
