stile_test(replay stile_bench)
add_dependencies(replay_tests stile-bench)
target_compile_definitions(replay_tests PRIVATE STILE_BENCH="$<TARGET_FILE:stile-bench>")
