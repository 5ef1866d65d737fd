find_program(COMPARE_PYTHON python3 HINTS /usr/bin)
# The interpreter is not instrumented, and stile-bench has tests of its own under the sanitizers.
if(NOT TARGET stile-bench OR NOT COMPARE_PYTHON OR STILE_SANITIZE)
  return()
endif()

add_test(NAME compare.RecordsAndVerdicts
         COMMAND ${COMPARE_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/compare_test.py)
set_tests_properties(compare.RecordsAndVerdicts PROPERTIES
  TIMEOUT 180 ENVIRONMENT STILE_BUILD=$<TARGET_FILE_DIR:stile-bench>)
