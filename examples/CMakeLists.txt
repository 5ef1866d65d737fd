add_executable(handoff handoff.cpp)
set_target_properties(handoff PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(handoff PRIVATE stile::stile)

add_test(NAME examples.HandoffDeliversTheWholeBlock COMMAND handoff)
add_test(NAME examples.TheManualShowsHandoffAsItIs
  COMMAND ${CMAKE_COMMAND} -DDOCUMENT=${PROJECT_SOURCE_DIR}/docs/start.md
          -DEXAMPLE=${CMAKE_CURRENT_SOURCE_DIR}/handoff.cpp -P ${CMAKE_CURRENT_SOURCE_DIR}/check_copy.cmake)
foreach(topic Agent Discovery Operations)
  string(TOLOWER ${topic} page)
  add_test(NAME examples.TheFragmentsAbout${topic}Compile
    COMMAND ${CMAKE_COMMAND} -DDOCUMENT=${PROJECT_SOURCE_DIR}/docs/${page}.md -DCOMPILER=${CMAKE_CXX_COMPILER}
            -DINCLUDE=${PROJECT_SOURCE_DIR}/include -DSCRATCH=${CMAKE_CURRENT_BINARY_DIR}/${page}.cpp
            -P ${CMAKE_CURRENT_SOURCE_DIR}/check_fragments.cmake)
endforeach()

if(TARGET stile_c)
  add_executable(handoff_c handoff.c)
  set_target_properties(handoff_c PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
  target_link_libraries(handoff_c PRIVATE stile::stile)
  add_test(NAME examples.HandoffInCDeliversTheWholeBlock COMMAND handoff_c)
  add_test(NAME examples.TheManualShowsHandoffInCAsItIs
    COMMAND ${CMAKE_COMMAND} -DDOCUMENT=${PROJECT_SOURCE_DIR}/docs/c.md
            -DEXAMPLE=${CMAKE_CURRENT_SOURCE_DIR}/handoff.c -P ${CMAKE_CURRENT_SOURCE_DIR}/check_copy.cmake)
endif()
