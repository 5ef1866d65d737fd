# The simulator compiles the protocol's own sources once more, with their markers on.
# Its headers are named from the top: "sim/world.hpp".

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(stile_sim OBJECT ${sources} ${PROJECT_SOURCE_DIR}/src/node/grants/range_set.cpp)
target_include_directories(stile_sim PUBLIC ${PROJECT_SOURCE_DIR})
target_compile_definitions(stile_sim PUBLIC STILE_SIMULATED)
target_link_libraries(stile_sim PUBLIC stile_config Boost::headers CLI11::CLI11 nlohmann_json::nlohmann_json Threads::Threads)

file(GLOB_RECURSE protocol CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/protocol/*.cpp)
add_executable(stile-sim ${protocol})
target_link_libraries(stile-sim PRIVATE stile_sim)
target_link_options(stile-sim PRIVATE LINKER:--wrap=_Znwm,--wrap=_Znam)  # See shortage.cpp.

file(GLOB fleet CONFIGURE_DEPENDS fleet/*.cpp)
add_executable(stile-fleet ${fleet})
target_include_directories(stile-fleet PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(stile-fleet PRIVATE stile_protocol stile_config CLI11::CLI11)

if(NOT STILE_BUILD_TESTS)
  return()
endif()

# From 50,000 seeds on, every rare branch must be reached too.
if(STILE_SANITIZE)
  set(seeds 5000)
  set(nodes 512)
else()
  set(seeds 50000)
  set(nodes 4096)
endif()
add_test(NAME sim.ThePromisesHoldUnderSimulatedFaults COMMAND stile-sim --seeds ${seeds} --threads 4)
foreach(weather stormy calls devices takeover rationed slices)
  add_test(NAME sim.ThePromisesHoldThoughAdmissionHoldsWork.${weather} COMMAND stile-sim --weather ${weather} --holds --seeds 2000 --threads 1)
endforeach()
foreach(weather stormy calls rationed eclipse)
  add_test(NAME sim.ThePromisesHoldThoughNoDatagramPasses.${weather} COMMAND stile-sim --weather ${weather} --no-datagrams --seeds 2000 --threads 1)
endforeach()
add_test(NAME sim.OnlyWhatIsAskedForPutsOffTheDeadline COMMAND stile-sim --weather deaf --seeds 3000 --threads 1)
add_test(NAME sim.ADialThatNeverLeftWaitedForOurOwnThread COMMAND stile-sim --weather rationed --first 200206 --seeds 1)
add_test(NAME sim.SoDidAQuestionThatWasGivenUpInMidWrite COMMAND stile-sim --weather rationed --first 53044 --seeds 1)
add_test(NAME sim.AndOneThatWasLostWithItsConnection COMMAND stile-sim --weather rationed --first 714867 --seeds 1)
add_test(NAME sim.AndOneThatAnotherOvertook COMMAND stile-sim --weather rationed --first 907007 --seeds 1)
add_test(NAME sim.OurOwnStopsAreNoRoundTrip COMMAND stile-sim --weather rationed --first 993473 --seeds 1)
add_test(NAME sim.NorAreTheyAReplacements COMMAND stile-sim --weather devices --first 111292 --seeds 1)
add_test(NAME sim.AStopIsExcusedOnlyOnce COMMAND stile-sim --weather devices --first 370324 --seeds 1)
add_test(NAME sim.AReportThatComesWithItsWelcomeIsAnAnswer COMMAND stile-sim --first 543412 --seeds 1)
add_test(NAME sim.WithFewDescriptorsEveryLaneIsTriedAfterAnyAnswer COMMAND stile-sim --weather rationed --first 800025 --seeds 1)
add_test(NAME sim.NoRoundIsInterruptedForAFallbackThatIsNotThere COMMAND stile-sim --weather rationed --first 862889 --seeds 1)
add_test(NAME sim.ALaneAndAFallbackThatPassNoWorkLetOthersHaveATurn COMMAND stile-sim --weather rationed --first 849301 --seeds 1)
add_test(NAME sim.SoDoSeveralLanesThatPassNoWork COMMAND stile-sim --weather rationed --first 1081447 --seeds 1)
add_test(NAME sim.TrialsOfALaneThatCrawlsLeaveTheOthersBusy COMMAND stile-sim --first 688707 --seeds 1)
add_test(NAME sim.ALaneThatNoLongerNeedsMemoryIsNotBlamed COMMAND stile-sim --first 808986 --seeds 1)
add_test(NAME sim.NorIsOneThatHasNoneWhileEarlierWorkIsPulled COMMAND stile-sim --weather lists --first 65913 --seeds 1)
add_test(NAME sim.ASlewedClockMakesNoReportNewer COMMAND stile-sim --first 712549 --seeds 1)
add_test(NAME sim.NoVerdictOvertakesTheExcuseOfAStop COMMAND stile-sim --first 131390 --seeds 1)
add_test(NAME sim.NorOfAShorterOne COMMAND stile-sim --first 319880 --seeds 1)
add_test(NAME sim.SignsOutlastAChangeOfTheProcessThatIsWanted COMMAND stile-sim --first 853493 --seeds 1)
add_test(NAME sim.ASignOutlastsItsLane COMMAND stile-sim --first 100785 --seeds 1)
add_test(NAME sim.SoDoesOneByTheLastOfSixLanes COMMAND stile-sim --first 714614 --seeds 1)
add_test(NAME sim.AHandshakesOvertimeIncludesTheWaitForTheFirstQuestion COMMAND stile-sim --first 159413 --seeds 1)
add_test(NAME sim.SoDoesAnothers COMMAND stile-sim --first 462798 --seeds 1)
add_test(NAME sim.APauseInAnAnswerMakesNoSearchPatient COMMAND stile-sim --first 492618 --seeds 1)
add_test(NAME sim.ASuccessorIsMetThoughHandshakesStall COMMAND stile-sim --first 586514 --seeds 1)
add_test(NAME sim.SoIsASecond COMMAND stile-sim --first 883967 --seeds 1)
add_test(NAME sim.AndAThird COMMAND stile-sim --first 337881 --seeds 1)
add_test(NAME sim.AndAFourth COMMAND stile-sim --first 447280 --seeds 1)
add_test(NAME sim.ARedialIsNotTheFirstQuestion COMMAND stile-sim --first 946989 --seeds 1)
add_test(NAME sim.WorkThatWasLostIsNotLeftToFillASlowLink COMMAND stile-sim --weather crawl --first 30479 --seeds 1)
# These two meet their shortage at the right moment only in the sanitized builds.
add_test(NAME sim.APutThatWasNeverReadForWantOfMemoryHasNotBegun COMMAND stile-sim --weather rationed --first 7615 --seeds 1)
add_test(NAME sim.NorHasAnother COMMAND stile-sim --weather rationed --first 2070941 --seeds 1)
add_test(NAME sim.APortFailsTowardsEveryPeerAtOnce COMMAND stile-sim --seeds 1 --port-failure ${nodes})
# No operation fails, and some are retransmitted: the failure has met work.
set_tests_properties(sim.APortFailsTowardsEveryPeerAtOnce PROPERTIES
                     PASS_REGULAR_EXPRESSION "stormy[ 0-9]+ 0 +[1-9][0-9]*\n" FAIL_REGULAR_EXPRESSION FAILED)
if(NOT STILE_SANITIZE)
  function(add_fleet_test name)
    add_test(NAME sim.fleet.${name} COMMAND stile-fleet --capacity 250 ${ARGN})
  endfunction()
  add_fleet_test(RareContactsCatchUpAfterACut --load 0.5 --cut 1.5 --seconds 15 --most-dials 2 --catch-up-in 5)
  add_fleet_test(SoDoesOneNodeWithOnePeer --load 0.8 --cut 3 --nodes 1 --peers 1 --seconds 30 --most-dials 2 --catch-up-in 20)
  add_fleet_test(SoDoFiveHundredNodesAtFourFifths --load 0.8 --cut 1.5 --nodes 512 --seconds 40 --most-dials 2 --catch-up-in 20 --seeds 10 --most-failed 0.35)
  add_fleet_test(AndSixteenNodesWithOnePeer --capacity 125 --load 0.8 --cut 3 --nodes 16 --peers 1 --seconds 40 --most-dials 2 --catch-up-in 30)
  set(short_queue --capacity 125 --queue-ms 20 --load 0.8 --cut 3 --nodes 16 --peers 1 --seconds 40 --most-dials 2 --seeds 10)
  add_fleet_test(AndSixteenNodesBehindAShortQueue ${short_queue} --least-goodput 0.81 --most-failed 1.2)
  add_fleet_test(AndOneNodeWithAThousandPeers --load 0.8 --cut 3 --nodes 1 --peers 1000 --seconds 30 --most-dials 2 --catch-up-in 20)
  add_fleet_test(ALinkStaysFullOfWorkAtFiveTimesItsCapacity --load 5 --nodes 16 --seconds 5 --most-dials 2 --least-goodput 0.85)
  add_fleet_test(PeersThatStopThereFailOnTime --load 5 --nodes 2 --peers 8 --stopped-peers 2 --seconds 5)
  add_fleet_test(ManyThatStopLeaveTheLinkToTheLiving --capacity 125 --queue-ms 300 --load 0.85 --nodes 1 --peers 224 --stopped-peers 64 --seconds 16 --least-goodput 0.55 --latest-verdict 4)
  add_fleet_test(AShortCutOfAFullLinkFailsNobody --capacity 125 --queue-ms 300 --load 2 --nodes 4 --peers 32 --cut 1.5 --fault-at 6 --seconds 10)
  add_fleet_test(NorDoesTheBacklogThatFollowsIt --capacity 125 --queue-ms 300 --load 2 --nodes 4 --peers 32 --cut 1.5 --fault-at 6 --seconds 10 --seed 177)
  add_fleet_test(NorDoesAFullLinkThatPassesNoDatagrams --capacity 125 --load 2 --nodes 1 --peers 32 --no-datagrams --seconds 10)
  # Each passes only if it exits with 1. See journal/bugs/lone-contacts-overflow-a-link.md.
  function(add_known_fleet_test name)
    add_test(NAME sim.fleet.KnownIssue${name} COMMAND bash -c [["$0" "$@"; test $? = 1]] $<TARGET_FILE:stile-fleet> --capacity 250 ${ARGN})
  endfunction()
  add_known_fleet_test(NodesThatHaveNeverMetAMachineDoNotCatchUpAtFourFifths --load 0.8 --cut 3 --seconds 20 --most-failed 100 --latest-verdict 60)
  add_known_fleet_test(LoneContactsFailAtTwiceALinksCapacity --load 2 --nodes 512 --seconds 10 --most-failed 100)
  # See journal/bugs/short-queue-barely-catches-up.md.
  add_known_fleet_test(SixteenNodesBehindAShortQueueCatchUpLate ${short_queue} --catch-up-in 30)
  # See journal/bugs/deep-queue-collapses-a-machine.md. The first shows that the scene can be passed.
  set(slow_machine --capacity 210 --machines 127 --peers 8 --nodes 1016 --strangers --queue-ms 3000 --seconds 15)
  add_fleet_test(AMachineBehindADeepQueueCarriesSevenTenths ${slow_machine} --load 0.7 --most-dials 1.1 --least-goodput 0.6)
  add_known_fleet_test(AMachineBehindADeepQueueCollapsesJustAboveItsCapacity ${slow_machine} --load 1.2 --most-dials 2 --least-goodput 0.55 --most-failed 40)
  add_known_fleet_test(StrangersAloneCollapseAMachineBehindADeepQueue ${slow_machine} --idle-peers --load 1.5 --most-dials 2 --least-goodput 0.55 --most-failed 25)
  add_fleet_test(AFirstContactPassesADeadFabricAtOnce --load 0.05 --dead-lanes 7 --seconds 5 --slowest 0.01)
  add_fleet_test(DatagramsAloneKeepNoPeerAlive --load 0.05 --no-tcp --seconds 5)
endif()
add_test(NAME sim.ASeedReplaysExactly COMMAND bash -c
  [[trace() { "$0" "$@" --trace | sed '/^rare branch/,$d'; }
    alone=$(for seed in {1..20}; do trace --seeds 1 --first $seed; done)
    test -n "$alone" && test "$alone" = "$(trace --seeds 20)"]] $<TARGET_FILE:stile-sim>)
set_tests_properties(sim.ThePromisesHoldUnderSimulatedFaults PROPERTIES PROCESSORS 4 TIMEOUT 600)

# Few seeds have links unless they are asked for. A sanitizer makes do with those.
if(NOT STILE_SANITIZE)
  function(add_weather_test name weather seeds)
    add_test(NAME sim.${name} COMMAND stile-sim --weather ${weather} --seeds ${seeds} --threads 4 ${ARGN})
    set_tests_properties(sim.${name} PROPERTIES PROCESSORS 4 TIMEOUT 600)
  endfunction()
  add_weather_test(CongestionIsNotTakenForAFault congested 2000)
  add_weather_test(APoorLaneIsNoWorseThanADeadOne uneven 600)
  add_weather_test(NobodyStarvesBehindGreedyOrStalledSenders unruly 300)
  add_weather_test(ThePromisesHoldUnderFaultsAndCongestion gridlock 600)
  add_weather_test(WorkNeverStandsStillInAConvoy convoy 500)
  add_weather_test(NorWherePacketsKeepPerfectTime lockstep 200)
  add_weather_test(ThePromisesHoldUnderFaultsOnACrowdedLink assault 150)
  add_weather_test(ALaneFaultBehindOneLinkCostsLittleMoreThanAnAbsentLane port 150)
  add_weather_test(ALaneFaultOnRailsCostsLittleMoreThanAnAbsentLane rails 150)
  add_weather_test(ACutLaneStopsAWideTrainForUnderFiveMilliseconds cut 100)
  add_weather_test(ALaneThatIsSlowOrLossyOrFlapsCostsNoMoreThanADeadOne card 100)
  add_weather_test(ThePromisesHoldWithFewDescriptors rationed 20000)
  add_weather_test(ALaneThatComesBackInTimeIsFound eclipse 20000)
  add_weather_test(EndpointsThatShareAPeerDoNotFailItForTheirOwnWaits throng 400)
  add_weather_test(HeldWorkKeepsItsPeersTwoSeconds throng 400 --holds)
  add_weather_test(AResetEndsDoubtThoughTheReplacedProcessLives takeover 20000)
  add_weather_test(NoLeaseRunsOutOnALinkThatCrawls crawl 1000)
  add_weather_test(CallsAndNotificationsHappenOnceAndRefusalsStayApart calls 20000)
  add_weather_test(ThePromisesHoldThoughBytesLandLateAndOutOfOrder devices 10000)
  add_weather_test(SlicesLandInTheirPlacesAndGrantsOpenNothingElse slices 10000)
  add_weather_test(ThePromisesHoldThoughPayloadGoesByReference movers 20000)
  add_weather_test(ThePromisesHoldThoughBulkBytesWaitForCredit credits 20000)
  add_weather_test(ListsOfPagesKeepEveryPromise lists 20000)
  add_weather_test(CongestionIsNotTakenForAFaultUnderCredits congested 500 --credits)
  add_weather_test(NobodyStarvesUnderCredits unruly 100 --credits)
  add_weather_test(ThePromisesHoldUnderFaultsCongestionAndCredits gridlock 600 --credits)
  add_weather_test(ThePromisesHoldUnderFaultsAndCreditsOnACrowdedLink assault 150 --credits)
  add_weather_test(GetsTakeLittleLongerThanAFullLinkNeeds pull 300)

  # At these rates TCP alone can stand still for many seconds. And beside another machine, a queue
  # may drop every packet of one for two seconds: about one seed in 600, which no sender can help.
  # A seed that stands still ends there, so a peer that would be failed later goes unseen.
  add_test(NAME sim.NoPeerFailsOnALinkThatCreeps COMMAND bash -c [[
      said=$("$0" --weather creep --seeds 1200 --threads 1 2>&1)
      grep -E '^seed .*peer_failed|seeds failed' <<<"$said"
      grep -q 'of 1200 seeds failed' <<<"$said" &&
        test "$(grep -c '^seed .*beside other machines' <<<"$said")" -le 8 &&
        test "$(grep -c '^seed .*stands still' <<<"$said")" -le 95 &&
        ! grep -E '^(seed|FAILED) ' <<<"$said" |
          grep -qvE 'the work stands still, though|beside other machines']] $<TARGET_FILE:stile-sim>)

  # Without rests, work stands still in a third of these seeds. With them it does in about one of
  # 200, which is a known issue. Nothing else may go wrong.
  add_test(NAME sim.ATargetSharesOutACrowdedLink COMMAND bash -c [[
      said=$("$0" --weather siege --seeds 150 --threads 4 2>&1)
      grep -E '^seed |seeds failed' <<<"$said"
      grep -qE '^[0-3] of 150 seeds failed' <<<"$said" &&
        ! grep -E '^(seed|FAILED) ' <<<"$said" | grep -qv 'the work stands still']] $<TARGET_FILE:stile-sim>)
  set_tests_properties(sim.ATargetSharesOutACrowdedLink PROPERTIES PROCESSORS 4 TIMEOUT 600)
endif()

add_test(NAME sim.EveryPlantedBugStillApplies
         COMMAND ${STILE_TEST_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/planted --edits-only)
