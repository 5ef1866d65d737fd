# The interpreter is not instrumented, and stile-bench has tests of its own under the sanitizers.
if(STILE_SANITIZE)
  return()
endif()

add_test(NAME compare.RecordsAndVerdicts
         COMMAND ${STILE_TEST_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/compare_test.py)
add_test(NAME compare.PairedTurns
         COMMAND ${STILE_TEST_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/paired_test.py)
set_tests_properties(compare.RecordsAndVerdicts compare.PairedTurns PROPERTIES
  TIMEOUT 180 ENVIRONMENT STILE_BUILD=$<TARGET_FILE_DIR:stile-bench>)
