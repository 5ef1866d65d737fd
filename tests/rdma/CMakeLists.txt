# These need the rails of the guest that ./dev rdma boots, so CTest does not know them.
add_executable(rdma_tests card_test.cpp conformance_test.cpp direct_test.cpp gpu_test.cpp mover_test.cpp link_test.cpp node_test.cpp c/snapshot_test.cpp ../lanes/link_suite.cpp)
target_link_libraries(rdma_tests PRIVATE stile_c stile_node stile_test_support GTest::gmock GTest::gtest_main)
target_sources(rdma_tests PRIVATE ../memory/application.cpp)
target_link_libraries(rdma_tests PRIVATE stand_in_cuda)
add_dependencies(rdma_tests stand_in_cuda_13)
target_compile_definitions(rdma_tests PRIVATE STAND_IN_CUDA_13="$<TARGET_FILE:stand_in_cuda_13>")
