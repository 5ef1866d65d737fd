# The program behind crowds.py. No scene runs under the sanitizers.
if(STILE_SANITIZE)
  return()
endif()
add_executable(rig_crowd crowd/load.cpp crowd/main.cpp)
target_link_libraries(rig_crowd PRIVATE stile_shared)
set_target_properties(rig_crowd PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
