# The feeding rule and the device model, with no clock or socket.
add_library(feeder STATIC device_model.cc feeder.cc)
target_link_libraries(feeder PUBLIC base)
