stile_test(replay stile_bench)
add_dependencies(replay_tests stile-bench stand_in_cuda_13)
target_compile_definitions(replay_tests PRIVATE STILE_BENCH="$<TARGET_FILE:stile-bench>"
  STAND_IN_FOLDER="$<TARGET_FILE_DIR:stand_in_cuda_13>")
