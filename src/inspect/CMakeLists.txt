add_library(sector_parts STATIC event_logs.cc parts.cc stray_writes.cc)
target_link_libraries(sector_parts PUBLIC protocol wire)

add_library(inspection STATIC
  disk_copy.cc disk_table.cc dump.cc dump_text.cc fields.cc observer.cc snapshot.cc)
target_link_libraries(inspection PUBLIC sector_parts nlohmann_json::nlohmann_json PRIVATE translate)

tenure_fuzzer(inspect_fuzz SOURCES inspect_fuzz.cc LIBRARIES inspection)
