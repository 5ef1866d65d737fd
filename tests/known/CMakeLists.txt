# Each folder with a run.sh shows a bug that is still open, on the unchanged programs (README.md).
if(STILE_SANITIZE)
  return()
endif()
file(GLOB scripts CONFIGURE_DEPENDS */run.sh)
foreach(script IN LISTS scripts)
  cmake_path(GET script PARENT_PATH folder)
  cmake_path(GET folder FILENAME name)
  add_test(NAME known.${name} COMMAND ${STILE_TEST_PYTHON} -B
           ${CMAKE_CURRENT_SOURCE_DIR}/expect_failure.py ${script} ${PROJECT_BINARY_DIR})
  set_tests_properties(known.${name} PROPERTIES
    SKIP_RETURN_CODE 77 TIMEOUT 420 LABELS known PROCESSORS 4 ENVIRONMENT STILE_MOVERS=0)
endforeach()
