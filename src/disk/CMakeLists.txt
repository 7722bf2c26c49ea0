add_library(disk_client STATIC command.cc control_client.cc export_name.cc image_sector.cc)
target_link_libraries(disk_client PUBLIC base protocol PRIVATE asio nlohmann_json::nlohmann_json)
