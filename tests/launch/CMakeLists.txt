halyard_unit_tests(launch)
target_link_libraries(launch_test PRIVATE halyard_launcher)

add_executable(launch_member member.c)
target_link_libraries(launch_member PRIVATE halyard)

halyard_python_tests(launch one_host_test.py Running Ending Restarting)
halyard_python_tests(launch many_hosts_test.py Meeting Failing Replacing)
halyard_python_tests(launch other_launchers_test.py Alone)

# Neither MPI runs clean under the sanitizers.
foreach(mpi ompi-c mpich)
  pkg_check_modules(${mpi} REQUIRED IMPORTED_TARGET ${mpi})
  add_executable(launch_with_${mpi} with_mpi.c)
  target_link_libraries(launch_with_${mpi} PRIVATE halyard PkgConfig::${mpi})
endforeach()
halyard_python_tests(launch other_launchers_test.py OpenMpi Mpich ServingPmi)
set_tests_properties(launch.OpenMpi launch.Mpich launch.ServingPmi PROPERTIES LABELS unsanitized)
