add_library(inspect STATIC disk_copy.cc parts.cc snapshot.cc)
target_link_libraries(inspect PUBLIC protocol)
