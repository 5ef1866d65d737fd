stile_test(pair stile_bench)

# stile_pair_test(NAME OPTION...) passes if a short run finds nothing wrong. The ring is small so
# that slots are reused.
function(stile_pair_test name)
  add_test(NAME pair.command.${name}
           COMMAND stile-bench pair --seconds 0.2 --warm-up-seconds 0 --ring-mib 1 --check full ${ARGN})
  # The receiver hands a slot back by a Unix socket, which TSan does not otherwise take to order it.
  set_tests_properties(pair.command.${name} PROPERTIES TIMEOUT 180
                       ENVIRONMENT_MODIFICATION "TSAN_OPTIONS=string_append: io_sync=2")
endfunction()

set(vias stile sockets)
if(NOT STILE_SANITIZE)  # UCX and libfabric bring allocator hooks of their own.
  foreach(peer ucx libfabric)
    if(TARGET stile-bench-${peer})
      list(APPEND vias ${peer})
    endif()
  endforeach()
  if(TARGET stile-bench-libfabric AND TARGET stile-fi)
    list(APPEND vias provider)
  endif()
endif()

foreach(via IN LISTS vias)
  stile_pair_test(HandoffsVia_${via}_AreWhole --via ${via} --op handoff --depth 4)
  stile_pair_test(SmallHandoffsVia_${via}_AreWhole --via ${via} --op small --depth 256)
  stile_pair_test(FetchAddsVia_${via}_AreExact --via ${via} --op fetch-add --depth 4 --no-busy-poll)
endforeach()
list(REMOVE_ITEM vias stile provider)
foreach(via IN LISTS vias)
  stile_pair_test(BlocksTakenInTurnVia_${via}_AreWhole --via ${via} --threads 4 --depth 4)
  stile_pair_test(StripedBlocksVia_${via}_AreWhole --via ${via} --threads 5 --depth 2)
endforeach()
foreach(via stile sockets)
  stile_pair_test(HandoffsVia_${via}_CrossTheRelay --via ${via} --depth 4 --rtt-us 2000 --threads 2)
endforeach()
stile_pair_test(ReleasedHandoffsAreWhole --release --depth 4)
stile_pair_test(ColdHandoffsAreWhole --cold --idle-seconds 0.1)
stile_pair_test(PushedPagesOfAnOddSizeAreWhole --depth 2 --page-bytes 1153 --pages 301)
stile_pair_test(PulledPagesOfAnOddSizeAreWhole --depth 2 --page-bytes 1153 --pages 301 --pull)
stile_pair_test(ALongBatchOfPushedPagesIsWhole --page-bytes 300 --pages 70000)
stile_pair_test(TransferredPagesAreWhole --via transfers --depth 2 --page-bytes 1153 --pages 301)
stile_pair_test(ALongBatchOfPulledPagesIsWhole --page-bytes 300 --pages 70000 --pull)
