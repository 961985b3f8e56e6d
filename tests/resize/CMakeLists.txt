add_executable(resize_climb climb.cc)
target_link_libraries(resize_climb PRIVATE halyard fmt::fmt)

set(classes ByHand OnLocalDisks Ranges RangesWithNoGuests Obstacles GoingBack KillAtEachMoment LossAtEachMoment CutAtEachMoment Seismic FromPython)
if(TARGET halyard_fortran)
  add_executable(resize_climb_fortran climb.f90)
  target_link_libraries(resize_climb_fortran PRIVATE halyard_fortran)
  list(APPEND classes FromFortran)
endif()
halyard_python_tests(resize resize_test.py ${classes})
list(TRANSFORM classes PREPEND resize.)
set_tests_properties(${classes} PROPERTIES SKIP_RETURN_CODE 77)  # without root
set_tests_properties(resize.Seismic resize.FromPython PROPERTIES LABELS unsanitized ENVIRONMENT_MODIFICATION PYTHON=set:${HALYARD_PYTHON})
# They wait for hundreds of steps or for many verdicts, and the others run the same code.
set_tests_properties(resize.OnLocalDisks resize.Ranges resize.RangesWithNoGuests resize.GoingBack resize.LossAtEachMoment resize.CutAtEachMoment PROPERTIES LABELS unsanitized)
