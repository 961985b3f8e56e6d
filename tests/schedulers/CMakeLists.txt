halyard_unit_tests(schedulers)
target_link_libraries(schedulers_test PRIVATE halyard_launcher)

# Slurm's own programs are slow to start and to notice things, and the sanitizers would add nothing to these tests.
halyard_python_tests(schedulers slurm_test.py Slurm)
halyard_python_tests(schedulers kubernetes_test.py Kubernetes)
set_tests_properties(schedulers.Slurm schedulers.Kubernetes PROPERTIES LABELS unsanitized SKIP_RETURN_CODE 77
                     ENVIRONMENT_MODIFICATION PYTHON=set:${HALYARD_PYTHON})
halyard_python_tests(schedulers notices_test.py Notices)
set_tests_properties(schedulers.Notices PROPERTIES LABELS unsanitized)
