# A small share of campaign.py. These hold real processes to the 3 s, so each claims more cores than its load needs.
find_package(Python3 3.10 REQUIRED COMPONENTS Interpreter)

add_executable(faults_volley volley.c)
target_link_libraries(faults_volley PRIVATE halyard)

function(halyard_fault_test name)
  add_test(NAME faults.${name}
           COMMAND Python3::Interpreter ${CMAKE_CURRENT_SOURCE_DIR}/run.py --halyard $<TARGET_FILE:halyard_command> ${ARGN})
  set_tests_properties(faults.${name} PROPERTIES PROCESSORS 4 SKIP_RETURN_CODE 77 TIMEOUT 300)
endfunction()

set(impaired drop=0.001,dup=0.001,jitter=2ms,reset=0.0001)
halyard_fault_test(one_host one-host --seconds 42)
halyard_fault_test(impaired one-host --ranks 4 --groups 1 --seconds 4 --faults none --rate 0 --impair ${impaired})
halyard_fault_test(doctored doctored)
halyard_fault_test(own_faults own-faults --ranks 8 --seconds 10 --faults kill,pause-1.5s,pause-2.2s)
halyard_fault_test(cuts hosts --hosts 6 --ranks 8 --kinds silent-cut,mute-host,deaf-host,half-deaf-host,cut-between-two)
halyard_fault_test(lost_hosts hosts --hosts 4 --ranks 8 --kinds host-gone,host-0-gone,host-pause,replaced-and-woken,held-frames)
halyard_fault_test(second_faults hosts --hosts 6 --ranks 8 --kinds brief-cut,cut-in-recovery,kill-storm)
halyard_fault_test(even_split even-split --hosts 4 --ranks 8)
halyard_fault_test(full_link_cut cut-pair --cut all)
halyard_fault_test(full_link_data_cut cut-pair --cut data)
halyard_fault_test(large_packets_cut cut-pair --cut large --full 0)
halyard_fault_test(dead_path calm --cause dead-path --seconds 5 --hosts 4 --ranks 8)
halyard_fault_test(two_interfaces two-interfaces)
halyard_fault_test(lossy lossy --percent 5 --seconds 5 --hosts 4 --ranks 8)
halyard_fault_test(stranger stranger)
