stile_test(pushback)
target_sources(pushback_tests PRIVATE ${PROJECT_SOURCE_DIR}/tests/ports/network.cpp)
target_compile_definitions(pushback_tests PRIVATE STILE_SANITIZED=$<BOOL:${STILE_SANITIZE}>)
