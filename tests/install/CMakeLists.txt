# A user's project, built against an installed Tenure.
cmake_minimum_required(VERSION 3.25)
project(hold LANGUAGES C CXX)

find_package(Tenure 0.1 REQUIRED)

add_executable(hold_c hold.c)
target_link_libraries(hold_c PRIVATE Tenure::tenure)

add_executable(hold_cc hold.cc)
target_link_libraries(hold_cc PRIVATE Tenure::tenure++)
