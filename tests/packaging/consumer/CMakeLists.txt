# Somebody else's project.
cmake_minimum_required(VERSION 3.16)
project(consumer C)
find_package(halyard 0.1 REQUIRED)

add_executable(native native.c)
target_link_libraries(native halyard::halyard)
add_executable(ring ring.c)
target_link_libraries(ring halyard::shmem)
