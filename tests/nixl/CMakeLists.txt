stile_test(nixl stile_nixl stand_in_cuda)
target_sources(nixl_tests PRIVATE ../memory/application.cpp)
add_dependencies(nixl_tests stand_in_cuda_13)
target_compile_definitions(nixl_tests PRIVATE STAND_IN_CUDA_13="$<TARGET_FILE:stand_in_cuda_13>")
