halyard_unit_tests(bench)
target_link_libraries(bench_test PRIVATE halyard_bench)

# Preloaded, it spoils one byte of one strip.
add_library(spoiler MODULE spoiler.c)
target_link_libraries(spoiler PRIVATE halyard ${CMAKE_DL_LIBS})

halyard_python_tests(bench bench_test.py Halo Variants Failures Others Spoiled Comparisons)
set_tests_properties(bench.Spoiled bench.Comparisons PROPERTIES LABELS unsanitized)
