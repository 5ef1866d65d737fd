stile_test(memory stile_memory stand_in_cuda)
add_dependencies(memory_tests stand_in_cuda_12 stand_in_cuda_13)
target_compile_definitions(memory_tests PRIVATE
  STAND_IN_CUDA_11="$<TARGET_FILE:stand_in_cuda>"
  STAND_IN_CUDA_12="$<TARGET_FILE:stand_in_cuda_12>"
  STAND_IN_CUDA_13="$<TARGET_FILE:stand_in_cuda_13>")

# For declarations.cpp alone, which checks nothing without it.
find_path(STILE_CUDA_HEADERS cuda.h HINTS /usr/local/cuda/include)
if(STILE_CUDA_HEADERS)
  set_source_files_properties(declarations.cpp PROPERTIES COMPILE_OPTIONS -idirafter${STILE_CUDA_HEADERS})
endif()
