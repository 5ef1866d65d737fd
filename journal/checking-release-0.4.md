# Checking release 0.4

A model that wrote none of the code listed what the README, the changelog and the manual promise. It recorded what clients sent and got back on real processes, under load and faults,
and judged the record by what was in memory. Verdicts are model-labelled. The harness grew out of [that for 0.3](checking-every-promise.md), and is not kept.

**No run had a wrong byte, a late write, a doubled add or a crash.** A file that was damaged on purpose lost a block. That and three more are under [finds](#finds). Two are fixed, and two are improved.

## The method

Hosts were network namespaces with four cards each, and nodes had a cluster key. Every word of payload named its writer and its place. Memory was painted once its work was over, and looked at again later.
All ran on four cores of a machine that was busy with other work, so rules on time were given 0.4 to 0.8 s of slack.

| Scene | Nodes | Work | Faults |
|---|---|---|---|
| Hosts | Four processes of four nodes: plain, NIXL, Mooncake and C++. Each has clocks of its own | Random programs, trains, lists, transfers under grants, inboxes, weights, all at random priorities | Packets dropped, lost, flipped and refused; resets; cards and addresses lost; lanes disabled; keys rotated; pauses, kills, exits and standbys |
| One host | The same in one namespace, so payload goes by reference | The same | Those that need no card |
| Mixed | The same. Each process is d1fd20d7, with `zero_copy = "always"`, or new | The same | The same. In one scene the old ones are upgraded in turn |
| Twelve hosts | 48 nodes on links of 100 Mbit/s. They saturate the cores | Trains, transfers, inboxes, Mooncake, weights | The same |
| Overload | 14 hosts, on links of 8 or 10 Mbit/s with queues of 300 ms; or 12, of which two are old | 16 threads each, mostly first contacts | A split of 3 s, three kills at once, a pause, single lanes |
| Rolling | Ten hosts go from d1fd20d7 to new, and then each is drained and restarted | Trains, pushes, pulls and blocks | Single lanes, and `stile lane disable` |
| Priority | Ten bulk senders, an urgent one and a receiver | Trains of 4 MiB and of 128 KiB | None |
| Inbox file | Agents of both releases follow each other on one file, on tmpfs and on a disk | Senders and programs of both releases | SIGTERM and SIGKILL under load |
| Names | An owner with NIXL's listen port and a name in an HTTP server | Six writers, which go on writing for its dead predecessor | Kills, pauses, rivals for the name, an emptied server |

**The checker can fail.** Clients that left out fences, revocations, waits and closes broke 19 rules. It caught ten forged lines of ten, a drain that was left out, a removed inbox file, a probe that came too soon, and `STILE_CREDITS=0`.

## Each promise

The counts are of one pass over the scenes on f1ee3f3a: 145,884 requests in the first four rows' scenes, and 514 faults in all. Numbers are those of [the promises](../docs/promises.md).

| Promise | Judged | Result |
|---|---|---|
| 1 Order; 2 completion means applied | 106,692 handoffs and replayed operations | Held |
| 3 Atomics happen once | 220,730 fetches of hot words | Held |
| 4 No late writes; 9 revoking and resetting | 68,519 second looks; 2,743 resets | Held |
| 5 Nothing blocks | Requests that were slow while a lane worked | Held, but not judged on saturated cores |
| 6 Nothing hangs, and no live peer fails | 1,680 `peer_failed`, each for its cause and time | Every request ended. Find 4 |
| 7 Death means error | 1,746 `peer_restarted`; 150 ends of processes | Held |
| 8 Errors stick | 640 failed programs | Held |
| 10 Corruption is never announced | 262 damaged connections | Held |
| 11 Notifications come once | 33,266 | Held |
| Blocks come whole, once and in order | 43,184 | Held |
| `flush(until="released")` vouches only for released blocks | 2,528 flushes, 231 of them refused by an old receiver or a closed inbox | Held |
| Admission holds work, and loses none | 669 snapshots with held work | Held. Find 4. A dead peer was once reported after 18 s |
| Urgent work passes bulk, nobody starves, packets have their DSCP | One rail, and three | Find 3 |
| Every promise holds on one host | 4.9 GB by reference | Held |
| A list touches only its pages, and its add follows it | 514,950 pages | Held |
| A fetch has one offer's bytes, and closed weights are left alone | 153 successes, 11 from a relay; 229 failed or cancelled | Held |
| A drain fails no accepted work, and a refused call starts nothing | 646 requests that met one | Held. Beside old senders that kept sending, five drains ran out of time |
| A disabled lane is down, and fails nothing | 32 | Held |
| NIXL's and Mooncake's APIs | 14,977 and 23,978 transfers; five owners of one name and port | Held. Find 2 |
| Nodes of 0.3 talk to these, both ways and through an upgrade | 38,970 requests between releases; 7.2 GB lent by `zero_copy` | Held. Find 2 |
| An inbox file of version 1 opens whole | 15 takeovers from an old agent, 10 of them killed; 3 the other way; 3,082 blocks | Held. Find 1 |
| Settings and keys are read as people save them | 39 variants | None was misread, and nine were refused with their cause |

On 4567d448, which has the fixes of finds 1 to 3, the first four rows' scenes, the rolling one, the file and the names ran again with another seed: 140,514 requests and 470 faults. Every rule on memory, order and delivery held. These objected:

- Among the twelve hosts, 28 requests failed late in an outage, one after 9.6 s. Saturated nodes are [known](../docs/known-issues.md) to do that.
- Two transfers missed a gap of 0.3 s between two outages, and failed.
- A sender of 0.3 took 3.6 s to release a NIXL `WRITE`.
- NIXL `WRITE`s to an agent that was closing failed, rightly, but as `nixlBackendError`, saying that it "gives no tickets".

Under overload the median request took 0.4 s, and the slowest, to the busiest host, 55 s. No promise bounds that.

## Finds

| | What happened | Now |
|---|---|---|
| 1 | Eight bytes of junk in the state of the oldest block, in a killed agent's file, made it seem taken. The next agent started, and that confirmed block was gone. The new fuzzer found it within a minute | Fixed for junk. A state that names a program which that agent really had still passes |
| 2 | With no fault but a busy link, 17 of 23 Mooncake writes to fresh buffers of a 0.3 engine failed. Between engines of one release none did. The allowance for a slewed clock grew with the age of the best reading | Fixed. A transfer to 0.3 that is held up for over a second can still be refused |
| 3 | On three rails of 50 Mbit/s, urgent trains took 148 to 206 ms at the median, and 145 to 166 ms with no credits. On one rail of 150 Mbit/s it was 27 ms against 129 | Improved: 58, 70 and 119 ms in three runs. One rail gave 23 to 53 ms |
| 4 | On an overloaded node, 5 blocks of 2,174 gave `peer_failed` after 2.0 s with no outage. None of 3,299 trains and pushes did. Each followed a failed block to that peer, and during three the peer completed other work | Fixed: the time for which admission held an outbox's reset had counted as the peer's silence. On ac8b042b none of 2,107 blocks failed so, in one run. [The last pass](#the-last-pass) had three, so it is fixed only in part |

Once, a transfer with a deadline of 6 s failed 7.5 s after its peer was cut off and killed. A scene for that gave 6.0 s each time, and it is not explained.
The manual did not say that a flush until released leaves out cancelled blocks, and now does.

## The last pass

The whole check ran again after the last change to the code, on sixteen cores of a busy machine: 157,341 requests and 595 faults, with no wrong byte, late write, loss or crash.
Two rules on time objected. Among the twelve hosts 26 requests failed late in an outage, as before. And in the scene of find 4, three blocks failed a live peer, which was not traced.
The client that cheats with weights went uncaught in that run, so its verdict on weights proves little.

## Where the checker was wrong

- It objected to what the documents allow: cancelled blocks in a flush, NIXL's stale metadata, reads from a dead peer, a predecessor's lost notifications, a batch that a peer's exit cut short, an outbox whose flush had used up its deadline, held-up Mooncake transfers to 0.3, the error of a closing NIXL agent, and 4 s to release a `WRITE`. Each now has an excuse.
- Under overload it wanted `peer_failed` no sooner than 1.6 s into a split of 3 s. Seven requests that had stood still before the split failed after 1.3 s of it. It now wants 1.95 s from the request's start.
- The twelve hosts first had more work, and took 158 s. Two processes had not finished starting when they were told to stop, so the signal killed them, and work for them waited out deadlines of 150 s. The handler now comes first, and the load is lighter.

## Fuzzers

Credits, references, lists and weights' messages had targets, and their seeds reach the decoders. But no seed reached the end of a get by reference, so four were added. These targets are new:

| Target | Input |
|---|---|
| `inbox_file` | An agent's file with changed words, or cut short |
| `releases` | Questions and answers about released blocks, against a model |
| `nixl_listener` | Calls to the listen port, between those of a sound exchange |
| `mooncake` | An HTTP server's replies, a peer's table of buffers, names and notifications |
| `services` | Any call to a real node's services: drain, version, tickets, keys, releases, inbox and weights |

All 18 ran for 75 s side by side, with no failure but find 1. That is shallow: `origin` and `services` got about 1,100 inputs each. From its new seeds `origin` got 63,000 more, and each new target 25,000 inputs or more in all.

## Not covered

- GPUs, RDMA, CUDA IPC, libfabric, the C API, etcd, NIXL's plugin, monitors and partial metadata, and real engines. The movers' own handshakes have no fuzzer.
- Separate machines, more than 48 nodes, and outages of over 11 s.
- Whether the sparing search ran. The overload scenes meet its conditions, but nothing outside a node shows it.
- Long lines of relays, and the speed of weights. On the twelve hosts most fetches ran out of their two seconds.
- Any bound on time that is finer than the slack above.
