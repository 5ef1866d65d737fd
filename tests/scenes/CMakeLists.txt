# Each folder is a scene on real processes, which must hold (README.md).
if(STILE_SANITIZE)
  return()
endif()
file(GLOB scenarios CONFIGURE_DEPENDS */scenario.py)
foreach(scenario IN LISTS scenarios)
  cmake_path(GET scenario PARENT_PATH folder)
  cmake_path(GET folder FILENAME name)
  add_test(NAME scenes.${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run.sh ${name} ${PROJECT_BINARY_DIR})
  set_tests_properties(scenes.${name} PROPERTIES
    SKIP_RETURN_CODE 77 TIMEOUT 420 LABELS known PROCESSORS 4)
endforeach()
