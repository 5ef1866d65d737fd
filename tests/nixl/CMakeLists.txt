stile_test(nixl stile_nixl stand_in_cuda)
target_sources(nixl_tests PRIVATE ../memory/application.cpp)
add_dependencies(nixl_tests stand_in_cuda_13)
target_compile_definitions(nixl_tests PRIVATE STAND_IN_CUDA_13="$<TARGET_FILE:stand_in_cuda_13>")

if(NOT STILE_SANITIZE)  # Python cannot load such a library.
  add_library(nixl_probe MODULE in_python/probe.cpp)
  target_link_libraries(nixl_probe PRIVATE stile_nixl)
  add_test(NAME nixl.ThePluginRefusesAnEngineAndNoOtherProgram COMMAND ${STILE_TEST_PYTHON} -B
           ${CMAKE_CURRENT_SOURCE_DIR}/in_python/refusal.py $<TARGET_FILE:nixl_probe>)
endif()
