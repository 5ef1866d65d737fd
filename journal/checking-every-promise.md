# Checking every promise of release 0.3

A model that wrote none of the code listed what the README, the manual and the design promise. It recorded what clients sent and got back through each interface,
while nodes were killed, paused, cut off and restarted under load, and judged the record by what was in memory. Nodes were real processes in network namespaces, with a cluster key.
Verdicts on tests are model-labelled.

**No run lost data or gave a wrong answer.** One new rule of the dialer failed live peers, and was fixed.

## The last run

All that the table below names ran on **3104f7bf**, in 492 s on 16 cores: **31 of 32 parts held.** The histories of C++ and of transfers judged time too.

The other part is the Python and Mooncake history. It kept all 16 of its rules, but says `Not judged`, since waits for a core excused 58% of a node's time. On eight cores of a shared machine, in place of four, that was 60%.
So that run did not confirm its limits on time.

One change to the product followed, in ca05b7bc. The soaks of pushes and lone blocks, the scenes of dialling and that history ran again on it, with the same results.

**After that last fix, the whole check ran again,** and 30 parts held. The guest's kernel crashed while booting for the RDMA history, which held when it was started again.
The Python and Mooncake history was again not judged on eight cores. On sixteen, with the same seed, nothing was excused and it kept every rule, those on time too.
On that code a million seeds passed, all 108 planted bugs were caught, and a long history kept every promise.

## The promises

Numbers are those of [the promises](../docs/promises.md). A *history* is one of [the kept checks](../tests/history/README.md). The *soaks* and *scenes* are not kept.

| Promise | Interface | How it was checked | Result | Not checked |
|---|---|---|---|---|
| 1 to 4, 7 to 10: order, completion, exactly once, no late write, death, sticky errors, revoking and resetting, corruption | C++ | The histories on open, congested and wide links | Held | |
| The same, but for corruption | C | A history check from outside the project, of wide trains and of gets | Held | |
| The same, and buffers are kept alive | Python | The Python history. Soaks of fenced trains and lone blocks in pieces of 72 bytes or more, fenced or released, signed, encrypted or lent, on warm and new endpoints | Held | PyTorch under faults |
| 5, 6: nothing blocks or hangs; no failure while a lane works | C++, C, Python | The histories' rules on time. Scenes in which one lane returns late, beside others that connect and pass nothing, at round trips of up to 100 ms | **Broken, and fixed** | The limit of 30 s; saturated nodes; thousands of peers |
| 7, 9: work goes only to the process that it names; nothing lands after a reset | Python | 33 scenes of restarts, standbys, relays and private lanes | Held | Clocks that drift; a pause in mid-copy |
| 11: notifications come once, in order, after their bytes; a full receiver fails nobody | Python, C | The transfer history, soaks, and 15 scenes | Held | |
| A transfer has one true outcome, fails alone, and rides out its deadline. No page lands after its notification | Python, C | The same. In one soak the receiver overwrites pages as soon as it is told, while answers are lost | Held | That a short one passes a long one |
| A grant opens only its pages, and none once revoked | Python, C | The same | Held | |
| Blocks arrive whole, once and in order; a held block is not overwritten | Inbox and Outbox, in Python and C | The same, and 8 scenes | Held | 16,384 senders |
| A local program sees only whole blocks, and learns of the agent's end. Only blocks in its slots go with it | The agent | A soak with SIGKILL, SIGTERM, pauses and cuts | Held | Its packaging |
| `DONE` means landed and announced; deregistering ends all access; a successor gets nothing; transfers into the same bytes keep their order | `stile.nixl`, and the plugin under NIXL | The NIXL history, two soaks, and the plugin's own scenes | Held | That order through the plugin; vLLM |
| 0 means arrived; a failed write lands on no later one; a successor gets nothing; a name with a port from a range names one process | Mooncake | The Python history; senders that die over shared bytes; ranks that swap ports; scenes with etcd | Held | The `*_on_cuda` calls |
| Fences order; completions mean applied, in order; errors stick and have causes; no old write lands after a later success, or after `fi_close` | libfabric | A soak of three ranks with plain, injected and segmented calls, which also removes and inserts peers in mid-flight | Held | Counters; addresses given as text |
| All of those for transfers and blocks; a hung device fails only its own work | GPU memory, **on the stand-in driver** | The transfer history, the soaks, and 9 scenes | Held | A real GPU |
| 1 to 4 and 7 to 9; a lane returns to RDMA after a flap; TCP beyond `max_queue_pairs`; the traffic class; queue pairs go with their peer | RDMA, **on Soft-RoCE** | The RDMA history. Pulled cables, a lost address, delayed, doubled and corrupted packets, pauses and kills, and short-lived connections that reuse their buffers | Held | Time; real cards; InfiniBand |
| The later claim wins; a live holder keeps its name | Names in etcd | Three members that are killed, paused and emptied; scenes | Held | TLS |
| Keys rotate with no failure; an expelled member changes nothing; one end suffices to encrypt | Python, C | Soaks and two scenes | Held | Secrecy; the cryptography |

C++'s transfers, grants and inboxes were reached only through the C and Python layers over them.

**Can the checks fail?** The libfabric soak breaks order without its fences. With the rule removed that no page follows a notification in doubt, both soaks of pushes under outages found late bytes within 20 s.
The transfer histories caught all their forgeries.

## What was found

**A lane that connected and passed nothing hid the sound ones.** The dialer had begun to [follow the first dial that answers](when-a-split-heals.md), and to cancel the others.
If that happened near the deadline, nothing was dialled again in time. At round trips of 50 and 100 ms, 2 of 12 and 5 of 8 first contacts got `peer_failed`, where none had before the rule.
After the fix none of 96 did, at 20 to 200 ms. `AFalseLeaderNearTheDeadline.*` tests it.
A wrong guess: the first scene had no delay, and passed. It showed only that success came just before the deadline.

**Left, as the manual allows it.** An agent listens before its inbox is open, so an outbox that meets a restart can get `not_found`. Those blocks never arrive, as that error says.

Three older scenes of identity fail as they did before, and ask for more than the manual promises. They are not in the last run.
One wants a reset to reach a successor without the first port. Two put limits on the time of puts that succeed, on links of 1 Mbit/s and at round trips of 0.8 s or more.

**The unexplained `peer_failed`** of the outside check was [traced earlier to a likely cause](breaking-names-nixl-and-rdma.md#what-was-found). Its three seeds ran again for 45 s each, at 46315dd1: 1.07 million operations under 1,249 faults had no error without a cause.
Two of those runs broke rules on time, on four cores that were 4 to 11% idle: bystanders waited over 0.75 s, and eight operations had no outcome 2.25 s into an outage. The one that was read took 2.43 s, behind a relay that still took connections.

## The old reproducers, and the fuzzers

All 104 reproducers of earlier bugs ran at 9b161a36, eleven of them in their ports to wire version 9. 100 hold.
Three are known issues: gets on a broken MTU, the siege's slow steps, and Open MPI's `MPI_2INT`. The one of colliding endpoint ids is too slow to set its scene, as with 0.2.2.

All 12 fuzzers ran side by side on four shared cores, for 900 s at 9b161a36 (56 million inputs) and 100 s at e545f332 (15 million). None failed. The origin's is slow, and got only 47,000 of them.

## Known issues that had no test

| Issue | Now |
|---|---|
| Open MPI's dynamic windows hang | It has [one](../tests/known/mpi-dynamic-window-hangs), which showed it 30 times of 30. At first 7 runs of 60 could not start Open MPI: scenes side by side have the same process ids, and shared its files |
| `MPI_THREAD_MULTIPLE` | Not shown in about 4,000 rounds of four threads a rank. A race of 0.2% has no certain test |
| mpi4py's crashes | Its source must be fetched, so `./dev mpi4py` stays the test |
| Latency beside a stall; thousands of cold nodes; a saturated etcd | They need a whole quiet machine, so they keep their benchmarks |

| Unconfirmed | Tried again |
|---|---|
| Memory grew by 8% in a soak | Not shown. That seed, with an eighth of the load on two cores, grew by 4.9% and 1.8%. In another soak, of 64,000 steps under resets and outages, resident memory wandered between 61 and 71 MiB while the heap in use went from 8,371 to 8,458 KiB, ever more slowly. That points to the allocator |
| Live peers fail with fifty nodes to a core | **Shown.** `scenario idle --nodes 200` on four busy cores failed one peer in three runs, and finished under 2% of its handoffs. 0.2.2 finished 0.5%, and failed none in two |
| A slow lane costs more than a dead one | **Shown.** The scoreboard's `slow` was 1.41 (1.42 at worst) in three rounds on four cores |
| Corruption of lent pages is counted but not logged | It is by design, and [promise 10](../docs/internals/promises-in-full.md) says so |
| Seeds that may pass by chance | Both still pass, which proves no more than before |
| A failure under TSan; two tests of slow lanes | Not tried |

## Were the changed tests as strict?

The bound of 50 Mbit/s that `SlowReplies/100` had under TSan [had a second reader](a-slow-thread-is-not-a-slow-lane.md#the-tests-of-lanes-that-really-are-slow), and is gone. The test now has 0.2.2's load and bounds, with no exception.

Every line that was removed from a test after 9b161a36 was read.

| Change | Verdict |
|---|---|
| `ControlSocket.AnswersWhileOtherClientsAreStuck` became a timed test | The same body |
| `ARaceOfLanes.StillTriesEachLaneAtTheLastMoment` | The same conclusion. Its premise is now that one other lane was cancelled, and not all: cancelling all so late was the bug above |
| `MadeUpSystem.ItsHostTakesFreeHugePages…`, `Hedge.FollowsTheFirstProbe…` | They went with the code that they tested |
| `ARaceOfLanes.AndSoIsItsFirstAnswer` became `.ButALateWelcomeEarnsNoOvertime` | The same scene, and the opposite rule, since the first made errors overdue. Its time is now exact |
| The simulator's deadline checker stamps an answer with the origin's time | No limit changed. It is looser in one corner: a probe that left during a slow thread's lag now lets answers be dated, which allows their uncertainty. The origin cannot know of that lag, so this is right |
| `Ranks.TakeTheirGroupOfCards…`, the check of links, vLLM's scenes | Stricter |
| The gate runs the simulator, RDMA's links and PyTorch's tests beside the others | The same tests and limits |
| Paths of programs; renamed fields in the rigs, the simulator and two planted bugs | Nothing changes |
