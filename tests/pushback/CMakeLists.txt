stile_test(pushback)
target_sources(pushback_tests PRIVATE ${PROJECT_SOURCE_DIR}/tests/ports/network.cpp)
# Its value may have commas, which a generator expression would split at.
string(REPLACE "," "+" sanitizers "${STILE_SANITIZE}")
target_compile_definitions(pushback_tests PRIVATE STILE_SANITIZED=$<BOOL:${sanitizers}>)
