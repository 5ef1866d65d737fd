stile_test(pushback)
target_sources(pushback_tests PRIVATE ${PROJECT_SOURCE_DIR}/tests/ports/network.cpp)
