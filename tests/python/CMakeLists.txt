if(NOT HALYARD_PYTHON)
  message(FATAL_ERROR "The tests need a Python with NumPy and cffi; name one with -DHALYARD_PYTHON=PATH")
endif()

# An interpreter that was built without a sanitizer cannot load a library that has one.
set(package PYTHONPATH=${PROJECT_BINARY_DIR}/python)
foreach(paths shm tcp)
  halyard_job_test(python.calls.${paths} RANKS 4 ENV ${package} HALYARD_PATHS=${paths}
                   COMMAND ${HALYARD_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/calls_test.py --failfast)
  set_tests_properties(python.calls.${paths} PROPERTIES LABELS unsanitized)
endforeach()

foreach(class Endings Interrupts Recovery Starting Installing)
  halyard_python_tests(python programs_test.py ${class})
  set_tests_properties(python.${class} PROPERTIES LABELS unsanitized ENVIRONMENT_MODIFICATION PYTHON=set:${HALYARD_PYTHON})
endforeach()
