stile_test(registry stile_bench)
target_sources(registry_tests PRIVATE ../tools/program.cpp)
add_dependencies(registry_tests stile_command stile-bench)
target_compile_definitions(registry_tests PRIVATE
  STILE_COMMAND="$<TARGET_FILE:stile_command>" STILE_BENCH="$<TARGET_FILE:stile-bench>")
