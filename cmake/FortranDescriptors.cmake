# An array's descriptor is the Fortran compiler's own, so its header is too, whichever compiler builds the C. Another's header
# compiles, and gives wrong values. This sets fortran_binding_folder.
if(CMAKE_Fortran_COMPILER_ID STREQUAL GNU)
  find_path(fortran_binding_folder ISO_Fortran_binding.h HINTS ${CMAKE_Fortran_IMPLICIT_LINK_DIRECTORIES}
            PATH_SUFFIXES include ../include REQUIRED)
  return()
endif()

# Other compilers link with GCC's folders too, so each header that is found is tried.
set(probe ${CMAKE_CURRENT_BINARY_DIR}/descriptor-probe)
file(WRITE ${probe}/give.f90 [[
program give
  interface
    subroutine take(array) bind(c)
      type(*), intent(in) :: array(..)
    end subroutine
  end interface
  real(8) :: table(2, 3) = 0
  call take(table(1, :))
end program
]])
file(WRITE ${probe}/take.c [[
#include "ISO_Fortran_binding.h"
#include <stdlib.h>
void take(const CFI_cdesc_t* array) {
  exit(!(array->type == CFI_type_double && array->rank == 1 && array->dim[0].extent == 3 && array->dim[0].sm == 16));
}
]])
function(describes_arrays result folder)
  configure_file(${folder}/ISO_Fortran_binding.h ${probe} COPYONLY)
  try_run(status is_built ${probe}/build SOURCES ${probe}/give.f90 ${probe}/take.c)
  if(NOT is_built OR NOT status EQUAL 0)
    set(${result} FALSE PARENT_SCOPE)
  endif()
endfunction()

file(REAL_PATH ${CMAKE_Fortran_COMPILER} compiler)
cmake_path(GET compiler PARENT_PATH compilers_folder)
foreach(place ${compilers_folder} ${CMAKE_Fortran_IMPLICIT_LINK_DIRECTORIES})
  foreach(folder ${place}/include ${place}/../include ${place}/../include/flang ${place}/../../include)
    if(NOT fortran_binding_folder AND EXISTS ${folder}/ISO_Fortran_binding.h)
      set(is_right TRUE)
      describes_arrays(is_right ${folder})
      if(is_right)
        set(fortran_binding_folder ${folder} CACHE PATH "Where the Fortran compiler's ISO_Fortran_binding.h is")
      endif()
    endif()
  endforeach()
endforeach()
if(NOT fortran_binding_folder)
  message(FATAL_ERROR "No ISO_Fortran_binding.h suits ${CMAKE_Fortran_COMPILER}; name its folder with -Dfortran_binding_folder")
endif()
