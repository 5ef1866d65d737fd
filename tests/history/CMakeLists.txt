file(GLOB sources CONFIGURE_DEPENDS client/*.cpp)
add_executable(stile-history-client ${sources})
target_link_libraries(stile-history-client PRIVATE stile::stile CLI11::CLI11 fmt::fmt)

set(run ${STILE_TEST_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/run.py $<TARGET_FILE:stile-history-client>)
if(STILE_SANITIZE)
  list(APPEND run --slowdown 4)
endif()
# Under TSan a block takes ten times as long, so rules about time would measure the sanitizer.
if(STILE_SANITIZE MATCHES thread)
  list(APPEND run --untimed)
endif()

# add_history(NAME FOLDER CORES SECONDS [OPTION...]) runs on cores of its own, beside other histories.
# With fewer, the nodes wait for each other so much that time is not judged. The longest go first.
function(add_history name folder cores seconds)
  add_test(NAME history.${name} COMMAND ${run} ${CMAKE_CURRENT_BINARY_DIR}/${folder} ${ARGN})
  set_tests_properties(history.${name} PROPERTIES SKIP_RETURN_CODE 77 TIMEOUT 300
    FIXTURES_SETUP history_${folder} LABELS history PROCESSORS ${cores} COST ${seconds})
endfunction()

# add_forgeries(NAME FOLDER) falsifies the history that was kept there.
function(add_forgeries name folder)
  add_test(NAME history.${name} COMMAND ${STILE_TEST_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/forge.py
           ${CMAKE_CURRENT_BINARY_DIR}/${folder})
  set_tests_properties(history.${name} PROPERTIES SKIP_RETURN_CODE 77 TIMEOUT 300
    FIXTURES_REQUIRED history_${folder})
endfunction()

add_history(EveryPromiseHoldsUnderRealFaults run 8 85)
add_forgeries(EveryRuleRejectsAForgedHistory run)

# The kernel shapes links on whichever core is sending.
set(congested_cores 8)
set(congested_seconds 70)
if(STILE_SANITIZE MATCHES address)
  set(congested_cores 16)
  set(congested_seconds 120)  # Really 60, but two blocks of cores are free at once only at the start.
endif()
add_history(EveryPromiseHoldsOnCongestedLinks congested ${congested_cores} ${congested_seconds} --congested)
add_forgeries(EveryRuleRejectsAForgedTrain congested)

add_history(EveryPromiseHoldsWithExtraStreams wide 8 40 --wide)
add_forgeries(EveryRuleRejectsAForgedStream wide)

if(NOT STILE_SANITIZE MATCHES thread)
  add_history(EveryPromiseHoldsWithMovers one_host 8 45 --one-host)
  set_tests_properties(history.EveryPromiseHoldsWithMovers PROPERTIES ENVIRONMENT STILE_MOVERS=1)
endif()

# It is about time alone. Under TSan the nodes of the other histories are saturated anyway.
if(NOT STILE_SANITIZE MATCHES thread)
  add_history(EveryPromiseHoldsOnASaturatedNode saturated 8 50 --saturated)
endif()

add_history(OrderBreaksWhenTheFencesAreLeftOut control 8 10 --omit-fences)
# Without fences, writes to one slot race by design.
set_tests_properties(history.OrderBreaksWhenTheFencesAreLeftOut PROPERTIES
  ENVIRONMENT TSAN_OPTIONS=report_bugs=0)

# Its clients are in Python, whose interpreter has no sanitizer.
if(TARGET stile_python AND NOT STILE_SANITIZE)
  add_test(NAME history.TransfersKeepTheirPromisesUnderRealFaults
           COMMAND ${STILE_TEST_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/run_transfers.py
                   ${PROJECT_BINARY_DIR}/python ${CMAKE_CURRENT_BINARY_DIR}/transfers --short)
  add_test(NAME history.TransfersKeepTheirPromisesInDeviceMemory
           COMMAND ${STILE_TEST_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/run_transfers.py
                   ${PROJECT_BINARY_DIR}/python ${CMAKE_CURRENT_BINARY_DIR}/devices --short
                   --cuda $<TARGET_FILE:stand_in_cuda_13>)
  add_test(NAME history.TransfersKeepTheirPromisesWithCudaIpc
           COMMAND ${STILE_TEST_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/run_transfers.py
                   ${PROJECT_BINARY_DIR}/python ${CMAKE_CURRENT_BINARY_DIR}/cuda_ipc --short --one-host
                   --cuda $<TARGET_FILE:stand_in_cuda_13>)
  add_test(NAME history.NixlKeepsItsPromisesUnderRealFaults
           COMMAND ${STILE_TEST_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/run_transfers.py
                   ${PROJECT_BINARY_DIR}/python ${CMAKE_CURRENT_BINARY_DIR}/nixl --short --nixl)
  add_test(NAME history.WeightsKeepTheirPromisesUnderKillsAndPauses
           COMMAND ${STILE_TEST_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/run_weights.py
                   ${PROJECT_BINARY_DIR}/python ${CMAKE_CURRENT_BINARY_DIR}/weights.jsonl)
  add_test(NAME history.FirstContactsKeepTheirTwoSecondsAmongLatePeers
           COMMAND ${STILE_TEST_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/run_contacts.py
                   ${PROJECT_BINARY_DIR}/python ${CMAKE_CURRENT_BINARY_DIR}/contacts)
  set_tests_properties(history.FirstContactsKeepTheirTwoSecondsAmongLatePeers PROPERTIES
    SKIP_RETURN_CODE 77 TIMEOUT 300 LABELS history PROCESSORS 2 COST 50)
  set_tests_properties(history.WeightsKeepTheirPromisesUnderKillsAndPauses PROPERTIES
    SKIP_RETURN_CODE 77 TIMEOUT 600 PROCESSORS 2)
  set_tests_properties(history.TransfersKeepTheirPromisesUnderRealFaults
    history.NixlKeepsItsPromisesUnderRealFaults history.TransfersKeepTheirPromisesInDeviceMemory
    history.TransfersKeepTheirPromisesWithCudaIpc PROPERTIES
    SKIP_RETURN_CODE 77 TIMEOUT 300 LABELS history PROCESSORS 8 COST 35)
  set_tests_properties(history.TransfersKeepTheirPromisesWithCudaIpc PROPERTIES
    ENVIRONMENT "STILE_MOVERS=1;STILE_CUDA_IPC=1")
endif()
