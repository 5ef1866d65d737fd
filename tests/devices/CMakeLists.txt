stile_test(devices stile_handoff stand_in_cuda)
target_sources(devices_tests PRIVATE ../memory/application.cpp)
add_dependencies(devices_tests stand_in_cuda_13)
target_compile_definitions(devices_tests PRIVATE STAND_IN_CUDA_13="$<TARGET_FILE:stand_in_cuda_13>")

foreach(shape "Blocks;--op=handoff" "PulledPages;--pull;--page-bytes=32768"
              "Transfers;--via=transfers;--page-bytes=32768" "AnInbox;--via=inbox" "Sockets;--via=sockets")
  list(POP_FRONT shape name)
  set(name devices.TheBenchmarkChecks${name}OnADevice)
  add_test(NAME ${name} COMMAND stile-bench pair --memory cuda --check full --depth 4 --ring-mib 16
                                --seconds 0.5 ${shape})
  set_tests_properties(${name} PROPERTIES
    TIMEOUT 180 ENVIRONMENT LD_LIBRARY_PATH=$<TARGET_FILE_DIR:stand_in_cuda_13>)
endforeach()
