stile_test(registry stile_bench)
add_dependencies(registry_tests stile-bench)
target_compile_definitions(registry_tests PRIVATE STILE_BENCH="$<TARGET_FILE:stile-bench>")
