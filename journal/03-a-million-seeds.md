# A million seeds

`./dev sim`, on the protocol with send-ahead, early reissue and release ordering, after the four fixes
that the simulator led to ([bugs-found.md](bugs-found.md)). No seed failed, and every rare branch was
reached. Seeds 1,000,001 to 3,000,000 passed on a slightly earlier version.

```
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
  That alone would allow an hour in such a run, so a standstill of 2 s is now a failure too.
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

**Run again at 04746ed:** none of 1,000,000 seeds failed, and all 35
planted bugs were caught.

**And at 8939a60,** with lulls, held operations applied in parts, and the longer `put_part`: none of 1,000,000 seeds failed, and
all 35 planted bugs were caught.

**Before release 0.3,** at bb192480, eight of the million failed, though 30,000 had passed after each change.
Seven were deadlines that [following one handshake](when-a-split-heals.md) had put off by 10 to 19 ms. In the other, a target with no room to hold early work still reported a lane as stuck after that work's turn had come.
The origin moved the work behind later work on the only other connection, and then only a timer could undo that. Such a lane is now reported as busy.
Needless reissues were also over their limit of 1%, so [a quicker hedge](the-three-failures-again.md#the-stall) was taken out. That left 0.99% of the million's, and 22 of 2,191 in the first 50,000 seeds, which is one too many.
Of twelve traces, three showed one cause: a report came while the origin's thread was held up inside a write, and the lane lost its work the moment that write returned. A lane that owes nothing older than that write is now cleared.

The change to the checker's stamp of an answer was read by someone who had not written it. It uses the time that the checker already used for certain answers, and moves no limit.
