add_library(membership_world STATIC sim/world.cc sim/trial.cc sim/faults.cc sim/sequels.cc sim/spares.cc
                                    sim/splits.cc sim/one_side.cc sim/large_losses.cc)
target_link_libraries(membership_world PUBLIC halyard_layers)

add_executable(membership_sim sim/main.cc sim/losses_command.cc)
target_link_libraries(membership_sim PRIVATE membership_world)

halyard_unit_tests(membership SHARDS 16) # a sanitizer makes it up to 18 times as slow
target_link_libraries(membership_test PRIVATE membership_world)

if(HALYARD_SANITIZE)
  add_test(NAME membership_sim COMMAND membership_sim 0 60)
  add_test(NAME membership_spares COMMAND membership_sim spares 0 18)
  add_test(NAME membership_splits COMMAND membership_sim splits 0 12)
  add_test(NAME membership_exits COMMAND membership_sim exits 0 12)
  add_test(NAME membership_few_voters COMMAND membership_sim few-voters 0 8)
else()
  add_test(NAME membership_sim COMMAND membership_sim 0 1000)
  add_test(NAME membership_spares COMMAND membership_sim spares 0 300)
  add_test(NAME membership_splits COMMAND membership_sim splits 0 450)
  add_test(NAME membership_exits COMMAND membership_sim exits 0 400)
  add_test(NAME membership_few_voters COMMAND membership_sim few-voters 0 200)
endif()
foreach(seed 8401 7001648 7017608) # each once lost a healthy rank
  add_test(NAME membership_spares_seed_${seed} COMMAND membership_sim spares ${seed} 1)
endforeach()
foreach(seed 36396 95364 7024189 7092540 101043444 105091164) # each once evicted the wrong end of a broken pair
  add_test(NAME membership_seed_${seed} COMMAND membership_sim ${seed} 1)
endforeach()
add_test(NAME membership_splits_seed_401071 COMMAND membership_sim splits 401071 1) # once kept a lease while forming
foreach(seed 6136 10663 100016248) # each once wrote off a rank that acted
  add_test(NAME membership_splits_seed_${seed} COMMAND membership_sim splits ${seed} 1)
endforeach()
foreach(seed 104007850 104138098) # each once named a healthy rank as its own cut healed
  add_test(NAME membership_seed_${seed} COMMAND membership_sim ${seed} 1)
endforeach()
add_test(NAME membership_few_voters_seed_1563 COMMAND membership_sim few-voters 1563 1) # once left two sides going on
add_test(NAME membership_seed_28821 COMMAND membership_sim 28821 1) # once began in doubt after a slow start
add_test(NAME membership_seed_8027366 COMMAND membership_sim 8027366 1) # once blamed a rank on its own side
add_test(NAME membership_spares_seed_31000088 COMMAND membership_sim spares 31000088 1) # once left a plain cut unconfirmed
add_test(NAME membership_scale COMMAND membership_sim scale)
add_test(NAME membership_sampled COMMAND membership_sim sampled 9 3) # broken pairs; `scale` loses whole hosts
set_tests_properties(membership_scale membership_sampled PROPERTIES LABELS unsanitized)
set_tests_properties(membership_sim membership_spares membership_splits membership_scale membership_sampled
                     membership_exits membership_few_voters PROPERTIES TIMEOUT 600)

foreach(seed 437 1145) # the last voter goes while verdicts are unconfirmed
  add_test(NAME membership_few_voters.${seed} COMMAND membership_sim few-voters ${seed} 1)
endforeach()

set(open_bug $<TARGET_FILE:membership_test> --gtest_also_run_disabled_tests)
halyard_known_bug(healthy_end_is_evicted SHOWS "the majority did not go on" COMMAND ${open_bug}
                  TRIGGER --gtest_filter=OpenBug.*TheMajorityGoesOn* CONTROL --gtest_filter=Control.ACutThatIsCompletedSoon*)
halyard_known_bug(second_cut_under_congestion SHOWS "the answer is late" COMMAND ${open_bug}
                  TRIGGER --gtest_filter=OpenBug.*ASecondCut* CONTROL --gtest_filter=Control.ASecondCut*)
halyard_known_bug(loss_with_no_voters SHOWS "the rest did not go on" COMMAND ${open_bug}
                  TRIGGER --gtest_filter=OpenBug.*WithNoVoters* CONTROL --gtest_filter=Control.WithNoVoters*)
halyard_known_bug(hosts_lose_tcp_together SHOWS "a rank of the majority was evicted" COMMAND ${open_bug}
                  TRIGGER --gtest_filter=OpenBug.*FourOfTwelve* CONTROL --gtest_filter=Control.*ThreeOfTwelve*)
halyard_known_bug(two_pauses_in_turn SHOWS "a rank was lost" COMMAND ${open_bug}
                  TRIGGER --gtest_filter=OpenBug.*TwoPauses* CONTROL --gtest_filter=Control.TwoPauses*)
halyard_known_bug(survivor_misses_the_cause SHOWS "not told the cause" COMMAND ${open_bug}
                  TRIGGER --gtest_filter=OpenBug.*ASurvivorThatWakes* CONTROL --gtest_filter=Control.ASurvivorThatWakes*)
halyard_known_bug(pause_behind_a_link_that_has_just_filled SHOWS "a rank was lost" COMMAND ${open_bug}
                  TRIGGER --gtest_filter=OpenBug.*APauseBehindALink* CONTROL --gtest_filter=Control.APauseBehindALink*)
halyard_known_bug(crowded_cores SHOWS "the answer is late" COMMAND ${open_bug}
                  TRIGGER --gtest_filter=OpenBug.*CoresThatAre* CONTROL --gtest_filter=Control.CoresThatAre*)
