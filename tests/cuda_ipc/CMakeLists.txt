stile_test(cuda_ipc stile_node stand_in_cuda)
add_dependencies(cuda_ipc_tests stand_in_cuda_13)
target_compile_definitions(cuda_ipc_tests PRIVATE STAND_IN_CUDA_13="$<TARGET_FILE:stand_in_cuda_13>")

foreach(shape "Blocks;--op=handoff" "PulledPages;--pull;--page-bytes=32768")
  list(POP_FRONT shape name)
  set(name cuda_ipc.TheBenchmarkChecks${name}BetweenProcesses)
  add_test(NAME ${name} COMMAND stile-bench pair --memory cuda --movers --check full --depth 4
                                --ring-mib 16 --seconds 0.5 ${shape})
  set_tests_properties(${name} PROPERTIES TIMEOUT 180
    ENVIRONMENT "STILE_CUDA_IPC=1;STILE_MOVERS=1;LD_LIBRARY_PATH=$<TARGET_FILE_DIR:stand_in_cuda_13>")
endforeach()
