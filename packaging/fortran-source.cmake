# Builds Halyard's Fortran module with another compiler than the one that built the installation:
#
#   FC=flang cmake -S PREFIX/share/halyard/fortran -B build -DCMAKE_PREFIX_PATH=PREFIX && cmake --build build
#
# Then compile with -Ibuild, and link with build/libhalyard-fortran.so and -lhalyard. A CMake project can instead take
# this folder with add_subdirectory, and link halyard_fortran.
cmake_minimum_required(VERSION 3.22)
project(halyard_fortran LANGUAGES C Fortran)
find_package(halyard REQUIRED)

file(GLOB sources halyard*.[fF]90 *.c)
add_library(halyard_fortran SHARED ${sources})
# With a plain name, a program could load the installation's own module, which lies beside libhalyard.
set_target_properties(halyard_fortran PROPERTIES OUTPUT_NAME halyard-fortran SOVERSION own)
target_link_libraries(halyard_fortran PUBLIC halyard::halyard PRIVATE ${CMAKE_DL_LIBS})
target_include_directories(halyard_fortran BEFORE PUBLIC ${CMAKE_CURRENT_BINARY_DIR})

include(${CMAKE_CURRENT_LIST_DIR}/FortranDescriptors.cmake)
configure_file(${fortran_binding_folder}/ISO_Fortran_binding.h . COPYONLY)
