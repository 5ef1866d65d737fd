# A million seeds

`./dev sim`, on the protocol with send-ahead, early reissue and release ordering, after the four fixes
that the simulator led to ([bugs-found.md](bugs-found.md)). No seed failed, and every rare branch was
reached. Seeds 1,000,001 to 3,000,000 passed on a slightly earlier version.

```
[0/2] Re-checking globbed directories...
[1/171] Building CXX object src/CMakeFiles/stile_protocol.dir/protocol/wire.cpp.o
[2/171] Building CXX object fuzz/CMakeFiles/fuzz_config.dir/config.cpp.o
[3/171] Building CXX object fuzz/CMakeFiles/fuzz_entry.dir/replay_entry.cpp.o
[4/171] Building CXX object src/CMakeFiles/stile_protocol.dir/protocol/target_apply.cpp.o
[5/171] Building CXX object src/CMakeFiles/stile_node.dir/node/region_table.cpp.o
[6/171] Building CXX object src/CMakeFiles/stile_protocol.dir/protocol/held_operations.cpp.o
[7/171] Building CXX object src/CMakeFiles/stile_protocol.dir/protocol/endpoint_queue.cpp.o
[8/171] Building CXX object src/CMakeFiles/stile_node.dir/node/inbound_connection.cpp.o
[9/171] Building CXX object src/CMakeFiles/stile_protocol.dir/protocol/target_memory.cpp.o
[10/171] Building CXX object src/CMakeFiles/stile_protocol.dir/protocol/target_send.cpp.o
[11/171] Building CXX object fuzz/CMakeFiles/fuzz_address.dir/address.cpp.o
[12/171] Building CXX object bench/CMakeFiles/stile_bench_common.dir/buffer.cpp.o
[13/171] Building CXX object examples/CMakeFiles/handoff.dir/handoff.cpp.o
[14/171] Building CXX object src/CMakeFiles/stile_protocol.dir/protocol/target_receive.cpp.o
[15/171] Building CXX object src/CMakeFiles/stile_protocol.dir/protocol/origin_receive.cpp.o
[16/171] Building CXX object src/CMakeFiles/stile_protocol.dir/protocol/origin_send.cpp.o
[17/171] Building CXX object src/CMakeFiles/stile_node.dir/node/connection.cpp.o
[18/171] Building CXX object src/CMakeFiles/stile_node.dir/node/region.cpp.o
[19/171] Building CXX object src/CMakeFiles/stile_node.dir/node/outbound_connection.cpp.o
[20/171] Building CXX object src/CMakeFiles/stile_node.dir/node/directory.cpp.o
[21/171] Building CXX object src/CMakeFiles/stile_protocol.dir/protocol/target.cpp.o
[22/171] Building CXX object bench/CMakeFiles/stile_bench_common.dir/pattern.cpp.o
[23/171] Building CXX object fuzz/CMakeFiles/fuzz_handle.dir/handle.cpp.o
[24/171] Building CXX object src/CMakeFiles/stile_protocol.dir/protocol/lane_table.cpp.o
[25/171] Building CXX object src/CMakeFiles/stile_node.dir/node/roster.cpp.o
[26/171] Building CXX object bench/CMakeFiles/stile-bench-libfabric.dir/relay/socket.cpp.o
[27/171] Building CXX object src/CMakeFiles/stile_node.dir/node/listener.cpp.o
[28/171] Building CXX object src/CMakeFiles/stile_node.dir/node/session.cpp.o
[29/171] Building CXX object src/CMakeFiles/stile_protocol.dir/protocol/origin.cpp.o
[30/171] Building CXX object fuzz/CMakeFiles/fuzz_handshake.dir/handshake.cpp.o
[31/171] Linking CXX static library src/libstile_protocol.a
[32/171] Building CXX object bench/CMakeFiles/stile-bench-ucx.dir/relay/socket.cpp.o
[33/171] Building CXX object fuzz/CMakeFiles/fuzz_frames.dir/frames.cpp.o
[34/171] Linking CXX executable fuzz/fuzz_address
[35/171] Building CXX object bench/CMakeFiles/stile-bench-ucx.dir/peers/ucx.cpp.o
[36/171] Building CXX object src/CMakeFiles/stile_node.dir/node/agent.cpp.o
[37/171] Linking CXX executable fuzz/fuzz_config
[38/171] Linking CXX executable fuzz/fuzz_frames
[39/171] Linking CXX executable fuzz/fuzz_handle
[40/171] Building CXX object bench/CMakeFiles/stile_bench.dir/pair/workload.cpp.o
[41/171] Linking CXX executable fuzz/fuzz_handshake
[42/171] Building CXX object bench/CMakeFiles/stile_bench.dir/relay/child.cpp.o
[43/171] Building CXX object src/CMakeFiles/stile_node.dir/node/outbound.cpp.o
[44/171] Building CXX object bench/CMakeFiles/stile-bench-libfabric.dir/peers/libfabric.cpp.o
[45/171] Building CXX object bench/CMakeFiles/stile_bench.dir/replay/batch.cpp.o
[46/171] Building CXX object fuzz/CMakeFiles/fuzz_target.dir/target.cpp.o
[47/171] Building CXX object src/CMakeFiles/stile_node.dir/node/node.cpp.o
[48/171] Linking CXX executable fuzz/fuzz_target
[49/171] Building CXX object tools/CMakeFiles/stile_command.dir/agent_settings.cpp.o
[50/171] Building CXX object bench/CMakeFiles/stile_bench.dir/pair/via_sockets_batched.cpp.o
[51/171] Building CXX object src/CMakeFiles/stile_node.dir/node/endpoint.cpp.o
[52/171] Building CXX object bench/CMakeFiles/stile_bench.dir/relay/relay.cpp.o
[53/171] Building CXX object bench/CMakeFiles/stile_bench.dir/relay/socket.cpp.o
[54/171] Linking CXX static library src/libstile_node.a
[55/171] Building CXX object bench/CMakeFiles/stile_bench.dir/pair/via_sockets_striped.cpp.o
[56/171] Building CXX object bench/CMakeFiles/stile_bench.dir/replay/crew.cpp.o
[57/171] Building CXX object bench/CMakeFiles/stile_bench.dir/replay/ledger.cpp.o
[58/171] Building CXX object bench/CMakeFiles/stile_bench.dir/relay/delay_line.cpp.o
[59/171] Building CXX object bench/CMakeFiles/stile_bench.dir/pair/via_stile.cpp.o
[60/171] Building CXX object bench/CMakeFiles/stile_bench.dir/replay/mailbox.cpp.o
[61/171] Building CXX object bench/CMakeFiles/stile_bench.dir/replay/plan.cpp.o
[62/171] Building CXX object bench/CMakeFiles/stile_bench.dir/pair/run.cpp.o
[63/171] Building CXX object bench/CMakeFiles/stile_bench.dir/replay/report.cpp.o
[64/171] Building CXX object bench/CMakeFiles/stile_bench.dir/replay/pair_receiver.cpp.o
[65/171] Building CXX object bench/CMakeFiles/stile_bench.dir/replay/placement.cpp.o
[66/171] Building CXX object bench/CMakeFiles/stile_bench.dir/replay/sender.cpp.o
[67/171] Building CXX object tests/history/CMakeFiles/stile-history-client.dir/client/pattern.cpp.o
[68/171] Building CXX object bench/CMakeFiles/stile_bench.dir/scenario/draws.cpp.o
[69/171] Building CXX object bench/CMakeFiles/stile_bench.dir/replay/source_pool.cpp.o
[70/171] Building CXX object bench/CMakeFiles/stile_bench.dir/replay/start_line.cpp.o
[71/171] Building CXX object bench/CMakeFiles/stile_bench.dir/replay/receiver.cpp.o
[72/171] Building CXX object fuzz/CMakeFiles/fuzz_origin.dir/origin.cpp.o
[73/171] Building CXX object bench/CMakeFiles/stile_bench.dir/replay/ring.cpp.o
[74/171] Linking CXX executable fuzz/fuzz_origin
[75/171] Building CXX object tools/CMakeFiles/stile_command.dir/agent.cpp.o
[76/171] Building CXX object bench/CMakeFiles/stile_bench_common.dir/quantiles.cpp.o
[77/171] Linking CXX static library bench/libstile_bench_common.a
[78/171] Linking CXX shared module stile-bench-libfabric.so
[79/171] Linking CXX shared module stile-bench-ucx.so
[80/171] Building CXX object bench/CMakeFiles/stile_bench.dir/scenario/trains.cpp.o
[81/171] Building CXX object bench/CMakeFiles/stile_bench.dir/replay/pair_sender.cpp.o
[82/171] Building CXX object bench/CMakeFiles/stile_bench.dir/replay/workload.cpp.o
[83/171] Building CXX object tests/history/CMakeFiles/stile-history-client.dir/client/record.cpp.o
[84/171] Building CXX object tools/CMakeFiles/stile_command.dir/status.cpp.o
[85/171] Building CXX object bench/CMakeFiles/stile_bench.dir/replay/node_process.cpp.o
[86/171] Building CXX object bench/CMakeFiles/stile_bench.dir/replay/supervisor.cpp.o
[87/171] Building CXX object bench/CMakeFiles/stile_bench.dir/scenario/demo.cpp.o
[88/171] Building CXX object tests/history/CMakeFiles/stile-history-client.dir/client/window.cpp.o
[89/171] Building CXX object tests/tools/CMakeFiles/block_watcher.dir/watcher/main.cpp.o
[90/171] Linking CXX executable tests/tools/block_watcher
[91/171] Building CXX object tests/support/CMakeFiles/stile-test-peer.dir/peer_main.cpp.o
[92/171] Building CXX object bench/CMakeFiles/stile_bench.dir/replay/output.cpp.o
[93/171] Building CXX object bench/CMakeFiles/stile_bench.dir/replay/share.cpp.o
[94/171] Building CXX object bench/CMakeFiles/stile_bench.dir/pair/report.cpp.o
[95/171] Building CXX object src/CMakeFiles/stile_control.dir/control/control.cpp.o
[96/171] Linking CXX static library src/libstile_control.a
[97/171] Linking CXX executable stile-test-peer
[98/171] Linking CXX executable examples/handoff
[99/171] Building CXX object tests/history/CMakeFiles/stile-history-client.dir/client/offer.cpp.o
[100/171] Building CXX object tests/history/CMakeFiles/stile-history-client.dir/client/tally.cpp.o
[101/171] Building CXX object tests/history/CMakeFiles/stile-history-client.dir/client/probes.cpp.o
[102/171] Building CXX object tests/history/CMakeFiles/stile-history-client.dir/client/layers.cpp.o
[103/171] Building CXX object tests/history/CMakeFiles/stile-history-client.dir/client/contention.cpp.o
[104/171] Building CXX object tests/history/CMakeFiles/stile-history-client.dir/client/handoffs.cpp.o
[105/171] Building CXX object tests/CMakeFiles/hostile_tests.dir/hostile/raw_peer.cpp.o
[106/171] Building CXX object tests/history/CMakeFiles/stile-history-client.dir/client/watchdog.cpp.o
[107/171] Building CXX object tests/history/CMakeFiles/stile-history-client.dir/client/origin.cpp.o
[108/171] Building CXX object tests/CMakeFiles/faults_tests.dir/faults/exactly_once_test.cpp.o
[109/171] Building CXX object bench/CMakeFiles/stile_bench.dir/pair/command.cpp.o
[110/171] Building CXX object tests/CMakeFiles/faults_tests.dir/faults/late_write_test.cpp.o
[111/171] Building CXX object tests/history/CMakeFiles/stile-history-client.dir/client/target.cpp.o
[112/171] Building CXX object tests/CMakeFiles/values_tests.dir/values/counters_test.cpp.o
[113/171] Building CXX object tests/CMakeFiles/faults_tests.dir/faults/isolation_test.cpp.o
[114/171] Building CXX object tests/CMakeFiles/node_tests.dir/node/queue_test.cpp.o
[115/171] Building CXX object tests/CMakeFiles/faults_tests.dir/faults/fence_test.cpp.o
[116/171] Building CXX object tests/history/CMakeFiles/stile-history-client.dir/client/stream.cpp.o
[117/171] Building CXX object tests/CMakeFiles/node_tests.dir/node/lifetime_test.cpp.o
[118/171] Building CXX object tests/CMakeFiles/node_tests.dir/node/error_test.cpp.o
[119/171] Building CXX object tests/CMakeFiles/faults_tests.dir/faults/deadline_test.cpp.o
[120/171] Building CXX object tests/CMakeFiles/node_tests.dir/node/region_test.cpp.o
[121/171] Building CXX object tests/CMakeFiles/node_tests.dir/node/atomic_test.cpp.o
[122/171] Building CXX object tests/CMakeFiles/node_tests.dir/node/transfer_test.cpp.o
[123/171] Building CXX object tools/CMakeFiles/stile_command.dir/main.cpp.o
[124/171] Building CXX object tests/CMakeFiles/hostile_tests.dir/hostile/malformed_test.cpp.o
[125/171] Building CXX object tests/CMakeFiles/node_tests.dir/node/completion_test.cpp.o
[126/171] Building CXX object tests/CMakeFiles/node_tests.dir/node/lanes_test.cpp.o
[127/171] Building CXX object bench/CMakeFiles/stile-bench.dir/main.cpp.o
[128/171] Building CXX object tests/CMakeFiles/node_tests.dir/node/admission_test.cpp.o
[129/171] Linking CXX executable stile
[130/171] Building CXX object tests/CMakeFiles/hostile_tests.dir/hostile/exhaustion_test.cpp.o
[131/171] Building CXX object tests/pair/CMakeFiles/pair_tests.dir/run_test.cpp.o
[132/171] Building CXX object tests/pair/CMakeFiles/pair_tests.dir/pattern_test.cpp.o
[133/171] Building CXX object tests/CMakeFiles/values_tests.dir/values/doorbell_test.cpp.o
[134/171] Building CXX object tests/CMakeFiles/values_tests.dir/values/region_handle_test.cpp.o
[135/171] Building CXX object tests/CMakeFiles/faults_tests.dir/faults/failover_test.cpp.o
[136/171] Building CXX object tests/CMakeFiles/hostile_tests.dir/hostile/stranger_test.cpp.o
[137/171] Building CXX object tests/CMakeFiles/prior_art_tests.dir/prior_art/ordering_test.cpp.o
[138/171] Building CXX object tests/pair/CMakeFiles/pair_tests.dir/relay_test.cpp.o
[139/171] Building CXX object tests/tools/CMakeFiles/tools_tests.dir/program.cpp.o
[140/171] Building CXX object tests/CMakeFiles/prior_art_tests.dir/prior_art/recovery_test.cpp.o
[141/171] Building CXX object tests/CMakeFiles/values_tests.dir/values/address_test.cpp.o
[142/171] Building CXX object tests/support/CMakeFiles/stile_test_support.dir/peer_process.cpp.o
[143/171] Building CXX object tests/support/CMakeFiles/stile_test_support.dir/pair.cpp.o
[144/171] Building CXX object bench/CMakeFiles/stile_bench.dir/scenario/command.cpp.o
[145/171] Building CXX object tests/support/CMakeFiles/stile_test_support.dir/handoffs.cpp.o
[146/171] Linking CXX static library tests/support/libstile_test_support.a
[147/171] Linking CXX executable node_tests
[148/171] Linking CXX executable hostile_tests
[149/171] Building CXX object tests/CMakeFiles/values_tests.dir/values/config_test.cpp.o
[150/171] Linking CXX executable prior_art_tests
[151/171] Linking CXX executable faults_tests
[152/171] Building CXX object tests/CMakeFiles/values_tests.dir/values/shared_region_test.cpp.o
[153/171] Building CXX object tests/pair/CMakeFiles/pair_tests.dir/quantiles_test.cpp.o
[154/171] Linking CXX executable values_tests
[155/171] Building CXX object bench/CMakeFiles/stile_bench.dir/replay/command.cpp.o
[156/171] Linking CXX static library bench/libstile_bench.a
[157/171] Linking CXX executable pair_tests
[158/171] Linking CXX executable stile-bench
[159/171] Building CXX object tests/tools/CMakeFiles/tools_tests.dir/control_socket_test.cpp.o
[160/171] Building CXX object tests/tools/CMakeFiles/tools_tests.dir/agent_test.cpp.o
[161/171] Building CXX object tests/history/CMakeFiles/stile-history-client.dir/client/main.cpp.o
[162/171] Building CXX object tests/replay/CMakeFiles/replay_tests.dir/report_test.cpp.o
[163/171] Linking CXX executable stile-history-client
[164/171] Building CXX object tests/replay/CMakeFiles/replay_tests.dir/plan_test.cpp.o
[165/171] Building CXX object tests/replay/CMakeFiles/replay_tests.dir/scenario_test.cpp.o
[166/171] Building CXX object tests/replay/CMakeFiles/replay_tests.dir/ring_test.cpp.o
[167/171] Building CXX object tests/tools/CMakeFiles/tools_tests.dir/operator_test.cpp.o
[168/171] Linking CXX executable tools_tests
[169/171] Building CXX object tests/replay/CMakeFiles/replay_tests.dir/workload_test.cpp.o
[170/171] Building CXX object tests/replay/CMakeFiles/replay_tests.dir/command_test.cpp.o
[171/171] Linking CXX executable replay_tests
rare branch                                              seeds
cluster: idle session forgotten                          17982
cluster: others finish while one origin is frozen        25245
lanes: busy connection kept                              81931
lanes: dial timed out                                    31143
lanes: lane silenced                                    248458
lanes: rival wins                                       296248
lanes: silent lane recovers                             124519
ledger: get is read again                               102990
ledger: operation lands after its error                  44544
ledger: put is written in full, and again                 1824
memory: revocation waits for a copy                       2489
network: bytes arrive after their sender hung up        359438
origin: accused lane acquitted                          157941
origin: answers but no progress                            170
origin: completion waits for a write                     41981
origin: duplicate reply                                  17862
origin: duplicate result                                373319
origin: frame finished with filler                       15669
origin: reissue on the fallback                          73215
origin: was itself paused                               124108
origin: welcomes disagree                                 1088
origin: window full                                     264212
outcome: peer_failed                                     11029
outcome: peer_restarted                                  77957
target: closed in mid-write                               8998
target: closed while staging                              2879
target: confirmed get dropped                             6904
target: half a put is unwanted                          225233
target: held put waits for its twin                        582
target: hello from an old era                            22642
target: hello from an old generation                     74567
target: key revoked in mid-put                            6083
target: no room to hold an operation                     28561
target: no room to stage a put                            6896
target: put waits for its twin                           32261
target: replies back up                                  33140
target: small operation held                            125112
target: stranger refused                                 79770
target: unwanted fetch                                  201348
target: welcome waits for an old write                    3578

weather      seeds        steps  simulated s  operations     errors   reissued
calm        125313     76847456         6645    16089172    4428498      35071
slow        124623    117921064       108541    16347574    4557377     390862
stormy      750064    833400595       975113    98193476   51214470   50091842

Slow threads alone caused a reissue in 154 of 38743 seeds.
0 of 1000000 seeds failed.
```

None of the four bugs touched memory wrongly: two failed a peer that could be reached, and two wasted
time or bytes. The errors in calm weather are the workload's own bad keys and ranges, and what they cancel.

Early reissue still fires without a fault where lanes differ in latency by more than its patience, where
the target's limits are tiny, and where a thread is away for long enough to lose its connection. The
"reissued" column includes those; the line below it does not.

## Checks that were themselves wrong

- The liveness limit was a flat 120 s. One seed had 80,000 fenced operations, many of them gets, on lanes
  with an 8 ms round trip, and was advancing steadily. The limit now grows by a round trip for each request.
- The thrift checker began by allowing no reissue in any run without a network fault. No timer can meet
  that when a thread may be away for longer than the origin's patience. Such runs are now held to 1%
  as a whole, and the rest still to none.

## Planted bugs

`./dev planted`, with the first seed that catches each. One more was tried and dropped, since it is no
bug: leaving the connections of an old era open changes nothing, as all that they bring counts as applied.

```
bug                           checker          seed
atomic-not-deduplicated       exactly-once        9
put-not-deduplicated          late-write          6
checked-at-header-only        late-write         11
twins-write-at-once           late-write         11
dead-lane-is-flushed          completion          1
dead-lane-keeps-its-work      deadline            1
parked-for-ever               deadline           19
full-target-taken-for-busy    deadline           19
frame-outlives-buffer         completion         16
completes-during-write        completion          6
failure-keeps-lanes           integrity          93
acknowledged-when-held        completion         18
result-sent-once              deadline           12
ack-completes-fetch           exactly-once        1
target-ignores-barrier        order               2
staged-put-skips-barrier      order              11
held-put-ignores-twin         late-write       3140
sent-ahead-of-get             order              19
release-ignored               order              15
release-waits-for-last-only   order              64
parked-lane-not-woken         thrift              2
busy-lane-accused             thrift          51150
flush-not-asked-for           thrift             87
error-does-not-stick          error-sticks        7
key-before-duplicate          exactly-once      206
restart-unnoticed             death             225
forgotten-session-resumed     exactly-once     3795
idle-session-remembered       spurious           70
reset-ignores-old-write       doubt-ends       1872
unpinned-during-read          doubt-ends          2
budget-not-repaid             isolation          11
own-pause-blamed-on-peer      deadline          257
welcome-is-an-answer          deadline         1038
fallback-never-dialled        deadline           93
lone-reset-never-sent         liveness         1071

35 of 35 bugs were caught.
```
