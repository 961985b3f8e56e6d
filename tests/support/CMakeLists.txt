# Link this into a GoogleTest program, and run that with halyard_job_test: every rank then runs every test.
add_library(halyard_job_main STATIC job_main.cc)
target_link_libraries(halyard_job_main PUBLIC halyard GTest::gmock)

# Preloaded, it kills a rank during set-up.
add_library(crasher MODULE crasher.c)
target_link_libraries(crasher PRIVATE halyard ${CMAKE_DL_LIBS})
