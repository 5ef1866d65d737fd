# Each folder here is one GoogleTest executable, unless it has a CMakeLists.txt of its own.

# Their nodes keep payload on the lanes (support/lanes_only.cpp). These suites of promises run again with movers.
# The sanitizers have same_host/ for that.
set(faults_with_movers *Fence.* *Release.* *ReleaseUnder.* *ExactlyOnce.* *LateWrite.* *Reset.* *Pages.*
  Deadline.* Restart.* DeadOrigin.* ASharedVerdict.* Takeover.* Succession.* Standby.*)
set(faults_timed_with_movers *OutageTimed.* LastMomentTimed.* DeadlineTimed.*)
set(node_with_movers Regions.* Grants.* *GrantsUnderFaults.* Cancellation.* Fork.* Lifetime.* LostMemory.*
  *Restart.* *Sizes.* PageLists.* LargeRequests.* TicketedWrites.* *TicketsUnderFaults.*)
set(chaos_with_movers *)
set(transfers_with_movers *ATransfer.*)
set(inbox_with_movers *AnInbox.*)
set(devices_with_movers *AnyDriverNode.* *AnyDriverTransfers.*)
set(calls_with_movers *)
set(starvation_with_movers *)
set(operations_with_movers Maintenance.*)
set(mooncake_with_movers *)
set(nixl_with_movers *)
set(nixl_timed_with_movers NixlListenerTimed.* NixlWaitersTimed.*)  # NixlExitTimed slows a lane's payload.

# discover(NAME PREFIX FILTER [PROPERTY VALUE]...) lists some of NAME_tests' cases for CTest.
function(discover name prefix filter)
  gtest_discover_tests(${name}_tests TEST_PREFIX ${name}.${prefix} TEST_FILTER ${filter}
    DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 NO_PRETTY_VALUES PROPERTIES ${ARGN})
endfunction()

# stile_test(NAME [LIBRARY...]) builds NAME_tests from every .cpp file in tests/NAME.
# A suite whose name ends in "Timed" checks a deadline, so it runs in a quiet stage (gate/stages.py).
# One that ends in "RateTimed" judges rates, and has four cores there.
# One that ends in "Descriptors", or has that before "RateTimed", uses them all up, in any of its processes,
# which misleads UBSan's vptr check.
function(stile_test name)
  file(GLOB sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/${name}/*.cpp)
  add_executable(${name}_tests ${sources})
  target_link_libraries(${name}_tests PRIVATE stile_test_support GTest::gmock GTest::gtest_main ${ARGN})
  # Under TSan these keep several threads busy for a minute, so they start first, and have room.
  if(name MATCHES "^(chaos|starvation)$")
    set(heavy PROCESSORS 2 COST 60)
  endif()
  set(untimed TIMEOUT 180 ${heavy})
  set(timed TIMEOUT 180 LABELS timed PROCESSORS 2)
  set(rate_timed TIMEOUT 180 LABELS timed PROCESSORS 4)
  set(no_vptr ENVIRONMENT
    "UBSAN_OPTIONS=suppressions='${PROJECT_SOURCE_DIR}/tests/support/no_descriptors.supp'")
  discover(${name} "" "-*Timed.*:*Descriptors.*" ${untimed})
  discover(${name} "" "*Descriptors.*" TIMEOUT 180 ${no_vptr})
  discover(${name} "" "*Timed.*-*RateTimed.*" ${timed})
  discover(${name} "" "*RateTimed.*-*DescriptorsRateTimed.*" ${rate_timed})
  discover(${name} "" "*DescriptorsRateTimed.*" ${rate_timed} ${no_vptr})
  if(DEFINED ${name}_with_movers AND NOT STILE_SANITIZE)
    list(JOIN ${name}_with_movers ":" filter)
    discover(${name} movers. "${filter}-*Timed.*" ${untimed} ENVIRONMENT STILE_MOVERS=1)
  endif()
  if(DEFINED ${name}_timed_with_movers AND NOT STILE_SANITIZE)
    list(JOIN ${name}_timed_with_movers ":" filter)
    discover(${name} movers. "${filter}" ${timed} ENVIRONMENT STILE_MOVERS=1)
  endif()
endfunction()

file(GLOB files CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} */*_test.cpp */CMakeLists.txt)
list(TRANSFORM files REPLACE "/.*" "" OUTPUT_VARIABLE folders)
list(REMOVE_DUPLICATES folders)
foreach(folder IN LISTS folders)
  if(EXISTS ${CMAKE_CURRENT_SOURCE_DIR}/${folder}/CMakeLists.txt)
    add_subdirectory(${folder})
  else()
    stile_test(${folder})
  endif()
endforeach()
