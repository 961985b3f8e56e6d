add_executable(campaign_client client.c)
target_link_libraries(campaign_client PRIVATE halyard)
add_library(campaign_failing_reads MODULE failing_reads.c)

# These are skipped without root.
halyard_python_tests(campaigns campaigns_test.py ShortJobs OperatorsLife PlantedFaults)
set_tests_properties(campaigns.ShortJobs campaigns.OperatorsLife campaigns.PlantedFaults PROPERTIES SKIP_RETURN_CODE 77)
# A sanitizer's library must be loaded first.
set_tests_properties(campaigns.OperatorsLife campaigns.PlantedFaults PROPERTIES LABELS unsanitized)

halyard_python_tests(campaigns read_errors_test.py ReadErrors)
set_tests_properties(campaigns.ReadErrors PROPERTIES SKIP_RETURN_CODE 77 LABELS unsanitized)
