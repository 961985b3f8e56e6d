add_executable(task_shot shot.c)
target_link_libraries(task_shot PRIVATE halyard)

halyard_python_tests(tasks tasks_test.py OneHost Redoing TimeLimit OtherCommands Placing Failing Shrinking DeathOfThePool LinkedScripts HandingOn)
set_tests_properties(tasks.LinkedScripts tasks.HandingOn PROPERTIES LABELS unsanitized)
halyard_known_bug(survey_of_a_hidden_script SHOWS "0 : no task of the other script has run"
                  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/tasks_test.py
                  TRIGGER HiddenScripts.test_one_whose_name_a_wrapper_puts_together CONTROL HiddenScripts.test_one_that_the_command_names)

add_test(NAME tasks.campaign COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/campaign.py --hosts 9 --tasks 100 --step-us 25000
                                     --outage 1 6)
set_tests_properties(tasks.campaign PROPERTIES PROCESSORS 4 TIMEOUT 600 SKIP_RETURN_CODE 77 ENVIRONMENT
                     "BINARIES=${PROJECT_BINARY_DIR}/bin;PYTHONPATH=${PROJECT_SOURCE_DIR}/tests")
