# Callers know the driver as a C library, by types of their own. So like one, it carries no C++
# signatures for UBSan to compare with theirs.
add_compile_options($<$<CXX_COMPILER_ID:Clang>:-fno-sanitize=function>)

# A stand-in for the CUDA driver (stand_in.hpp). Alone, it is one from before cuMemcpyBatchAsync.
add_library(stand_in_cuda SHARED context_calls.cpp controls.cpp ipc_calls.cpp machine.cpp memory_calls.cpp
  stream_calls.cpp)
target_link_libraries(stand_in_cuda PRIVATE Threads::Threads)

# 12/libcuda.so.1 and 13/libcuda.so.1 add that call, as those versions have it.
foreach(version 12 13)
  add_library(stand_in_cuda_${version} SHARED batch_calls.cpp)
  target_compile_definitions(stand_in_cuda_${version} PRIVATE STAND_IN_VERSION=${version})
  target_link_libraries(stand_in_cuda_${version} PRIVATE stand_in_cuda)
  set_target_properties(stand_in_cuda_${version} PROPERTIES
    OUTPUT_NAME cuda SOVERSION 1 LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/${version})
endforeach()
