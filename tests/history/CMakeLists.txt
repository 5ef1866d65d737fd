file(GLOB sources CONFIGURE_DEPENDS client/*.cpp)
add_executable(stile-history-client ${sources})
target_link_libraries(stile-history-client PRIVATE stile::stile CLI11::CLI11 fmt::fmt)

set(run ${STILE_TEST_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/run.py $<TARGET_FILE:stile-history-client>)
set(kept ${CMAKE_CURRENT_BINARY_DIR}/run)
if(STILE_SANITIZE)
  list(APPEND run --slowdown 4)
endif()

# add_history(NAME OVERLOADED_NAME DIRECTORY [OPTION...])
# A few limits assume that blocks move at some rate, and under TSan one thread cannot keep that up.
# So there the usual nodes are held to all the other rules, and nodes with more threads to every one.
function(add_history name overloaded directory)
  if(STILE_SANITIZE MATCHES thread)
    add_test(NAME ${overloaded} COMMAND ${run} ${directory}-overloaded ${ARGN} --overloaded)
    add_test(NAME ${name} COMMAND ${run} ${directory} ${ARGN} --more-threads 4)
    set_tests_properties(${overloaded} ${name} PROPERTIES SKIP_RETURN_CODE 77 TIMEOUT 300 RUN_SERIAL TRUE)
  else()
    add_test(NAME ${name} COMMAND ${run} ${directory} ${ARGN})
  endif()
endfunction()

set(real history.EveryPromiseHoldsUnderRealFaults)
set(control history.OrderBreaksWhenTheFencesAreLeftOut)
set(forged history.EveryRuleRejectsAForgedHistory)
add_history(${real} history.OverloadedNodesKeepEveryOtherPromise ${kept})
add_test(NAME ${control} COMMAND ${run} ${CMAKE_CURRENT_BINARY_DIR}/control --omit-fences)
add_test(NAME ${forged} COMMAND ${STILE_TEST_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/forge.py ${kept})
set_tests_properties(${real} ${control} ${forged} PROPERTIES SKIP_RETURN_CODE 77 TIMEOUT 300)
set_tests_properties(${real} PROPERTIES FIXTURES_SETUP history PROCESSORS 4)
set_tests_properties(${forged} PROPERTIES FIXTURES_REQUIRED history)
# Without fences, writes to one slot race by design.
set_tests_properties(${control} PROPERTIES ENVIRONMENT TSAN_OPTIONS=report_bugs=0)

set(congested history.EveryPromiseHoldsOnCongestedLinks)
set(forged_holds history.EveryRuleRejectsAForgedHold)
set(kept ${CMAKE_CURRENT_BINARY_DIR}/congested)
add_history(${congested} history.NodesThatCannotFillTheirLinksKeepEveryOtherPromise ${kept} --congested)
add_test(NAME ${forged_holds} COMMAND ${STILE_TEST_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/forge.py ${kept})
set_tests_properties(${congested} ${forged_holds} PROPERTIES SKIP_RETURN_CODE 77 TIMEOUT 300)
# The kernel shapes links on whichever core is sending, so other tests would take from their rates.
set_tests_properties(${congested} PROPERTIES FIXTURES_SETUP congested_history RUN_SERIAL TRUE)
set_tests_properties(${forged_holds} PROPERTIES FIXTURES_REQUIRED congested_history)

set(wide history.EveryPromiseHoldsWithExtraStreams)
set(forged_streams history.EveryRuleRejectsAForgedStream)
set(kept ${CMAKE_CURRENT_BINARY_DIR}/wide)
add_test(NAME ${wide} COMMAND ${run} ${kept} --wide)
add_test(NAME ${forged_streams} COMMAND ${STILE_TEST_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/forge.py ${kept})
set_tests_properties(${wide} ${forged_streams} PROPERTIES SKIP_RETURN_CODE 77 TIMEOUT 300)
# No stream opens while threads wait for cores.
set_tests_properties(${wide} PROPERTIES FIXTURES_SETUP wide_history RUN_SERIAL TRUE)
set_tests_properties(${forged_streams} PROPERTIES FIXTURES_REQUIRED wide_history)
