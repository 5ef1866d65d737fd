stile_test(devices stile_handoff stand_in_cuda)
target_sources(devices_tests PRIVATE ../memory/application.cpp)
add_dependencies(devices_tests stand_in_cuda_13)
target_compile_definitions(devices_tests PRIVATE STAND_IN_CUDA_13="$<TARGET_FILE:stand_in_cuda_13>")
