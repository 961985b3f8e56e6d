add_library(membership_world STATIC sim/world.cc sim/trial.cc sim/faults.cc sim/restarts.cc sim/spares.cc
                                    sim/large_losses.cc)
target_link_libraries(membership_world PUBLIC halyard_layers)

add_executable(membership_sim sim/main.cc sim/losses_command.cc)
target_link_libraries(membership_sim PRIVATE membership_world)

halyard_unit_tests(membership SHARDS 8) # it takes 20 s in all, and up to 18 times as long under a sanitizer
target_link_libraries(membership_test PRIVATE membership_world)

if(HALYARD_SANITIZE)
  add_test(NAME membership_sim COMMAND membership_sim 0 60)
  add_test(NAME membership_spares COMMAND membership_sim spares 0 18)
else()
  add_test(NAME membership_sim COMMAND membership_sim 0 1000)
  add_test(NAME membership_spares COMMAND membership_sim spares 0 300)
endif()
add_test(NAME membership_spares_seed_8401 COMMAND membership_sim spares 8401 1) # once lost a healthy rank
foreach(seed 36396 95364) # each once evicted the wrong end of a broken pair
  add_test(NAME membership_seed_${seed} COMMAND membership_sim ${seed} 1)
endforeach()
add_test(NAME membership_scale COMMAND membership_sim scale)
set_tests_properties(membership_scale PROPERTIES LABELS unsanitized)
set_tests_properties(membership_sim membership_spares membership_scale PROPERTIES TIMEOUT 600)
