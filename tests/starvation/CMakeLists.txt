stile_test(starvation)
if(NOT STILE_SANITIZE)
  target_compile_definitions(starvation_tests PRIVATE STILE_REPLACE_CALLOC)
endif()
# It replaces operator new. So does the thread sanitizer, whose own gives way only if it is shared.
if(STILE_SANITIZE STREQUAL "thread")
  execute_process(COMMAND ${CMAKE_CXX_COMPILER} -print-runtime-dir
                  OUTPUT_VARIABLE runtime OUTPUT_STRIP_TRAILING_WHITESPACE)
  target_link_options(starvation_tests PRIVATE -shared-libsan LINKER:-rpath,${runtime})
endif()
if(TARGET fabric_test_support)
  target_sources(starvation_tests PRIVATE libfabric/provider_test.cpp)
  target_link_libraries(starvation_tests PRIVATE fabric_test_support)
endif()
