# Each model must pass as it stands, and fail with any one of its cures taken out.
function(model_test name)
  add_test(NAME model.${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/verify ${CMAKE_CURRENT_SOURCE_DIR}/${name}.pml ${ARGN})
  set_tests_properties(model.${name} PROPERTIES LABELS unsanitized SKIP_RETURN_CODE 77 TIMEOUT 600)
endfunction()

model_test(writer_guard LOOK_BEFORE_ENTERING ONE_FLAG_FOR_ALL NO_KILL NO_WAIT_FOR_DEATH NO_PRIVATE_COPY NO_REVOCATION)
model_test(wake NO_SECOND_LOOK NO_BARRIER NO_FUTEX_VALUE NO_DOORBELL TRUST_THE_MARK)
