# The runner has no native code for a sanitizer to watch.
if(NOT STILE_SANITIZE)
  add_test(NAME gate.NoFailureOrSkipGoesUnreported
           COMMAND ${STILE_TEST_PYTHON} -B -m pytest -q -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR})
endif()
