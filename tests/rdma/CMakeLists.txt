# These need the rails of the guest that ./dev rdma boots, so CTest does not know them.
add_executable(rdma_tests card_test.cpp conformance_test.cpp direct_test.cpp mover_test.cpp link_test.cpp node_test.cpp c/snapshot_test.cpp ../lanes/link_suite.cpp)
target_link_libraries(rdma_tests PRIVATE stile_c stile_node stile_test_support GTest::gmock GTest::gtest_main)
