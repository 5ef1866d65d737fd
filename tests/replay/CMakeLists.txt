stile_test(replay stile_bench)
add_dependencies(replay_tests stile-bench stand_in_cuda_13)
