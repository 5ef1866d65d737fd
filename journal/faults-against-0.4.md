# Faults against 0.4

**The question.** Do the main job, NIXL and Mooncake give a wrong answer under faults, after the fixes of 0.4? An independent model, which wrote none of the code, listed the promises, recorded real processes and checked the records. Its verdicts are model-labelled.

Hosts were network namespaces with four cards, a cluster key and default settings, on two or three cores of a busy machine. Lanes were cut, reset, or held and delivered late. Processes were paused, killed and restarted.
The runs span seven commits, from bdfa0a7d to 857a29db. "The release" is d1fd20d7.

## Promises and runs

| Promise | Run | Last on | Outcome |
|---|---|---|---|
| No counter before its block. Success means applied, once. Nothing succeeds behind a failure. No live peer fails | The main job among four hosts, with 60 dead peers: 245 s, 130,000 blocks | 857a29db | Held |
| `peer_failed` comes in 2 to 2.25 s | The same | 857a29db | At most 2.18 s. With the cores overloaded by a second load, dead peers took 7.5 s, and 8.4 s in the release |
| A dead sender's write lands on no later `WRITE` or `READ`. A notification comes once, after its pages | Four ranks reuse pages by both APIs and two mappings, and die with writes held: 445 s, 150,000 transfers, 260 kills. Two runs mixed releases | 857a29db | Held. The release broke it 32 times in 30 s. So did mixed runs, but only where a rank of the release took part |
| NIXL's order of posting, and `send_notif` | 100 s, 50,000 transfers | c8ee25b4 | Held |
| Mooncake through restarts on fixed ports, in a range and in etcd | 235 s, 37,000 transfers | 857a29db | Held |
| Every interface at once | 490 s, with long paths, full links and mixed releases | 857a29db | One late write, and objections on time: see below |
| vLLM 0.10.2 by both connectors, and LMCache 0.6.0 | 170 s, 387 answers, 588 chunks | 304d48fd | None wrong |
| `flush(until="released")` names all that was not released. No block comes twice. A killed or stopped agent's successor starts | 120 s, 38,000 blocks, 74 restarts, partly with agents and programs of the release | c8ee25b4 | Held |
| A damaged file is refused or harmless. A file of version 1 opens whole | 300 files, 74 of them the release's | 304d48fd | Held |
| The manual's recoveries after a restart | Seven layouts of ports, and four pairings of releases | bdfa0a7d | As documented |
| Shorter leases fail no distant peer | Up to 450 ms each way, idle or flapping | 304d48fd | As the release, but for a round trip after idleness |

The checker of reused pages also caught pages that were left out on purpose. That of the main job was not given a forgery.

## Three regressions

| Found | The release | Then | Now |
|---|---|---|---|
| A write from 10 ms away, into bytes that the receiver keeps reading into | 0.05 s | Failed after 37 s | 0.12 s, since fc33e10a |
| Registering 40,000 separate buffers of a shared mapping | 0.26 s | 13 s, and quadratic | 0.57 s, since 13a160f3 |
| One other host, of eight ranks, is behind 300 ms of foreign traffic. A first contact with a healthy peer elsewhere, and work for a dead one | 13 ms, and 2.0 s | 10 s, and up to 28 s | 7 ms and 2.0 s, since 857a29db turned [admission](admission-windows.md) off by default |

## What is left

- **A Mooncake write succeeded into a buffer that was registered anew 127 ms after the call,** once, on links that were full throughout. The manual allows that within the shortest one-way delay seen. That delay was not recorded, but no transfer of that pair had taken under 190 ms.
  In a scene of its own, both releases take such a write on a path of 200 ms, and both refuse it if the path was once short.
- While its target exits, a NIXL `WRITE` could raise `nixlNotAllowedError`, "it gives no tickets". It now raises `nixlBackendError`, as in the release.
- A Mooncake write to a peer of the release was refused eight times in 90 s as perhaps older than its buffer, mostly after a stall. That is the allowance for [slewed clocks](slewed-clocks.md).
- Three NIXL senders into the same bytes get about a third of the release's rate.
- On full links, with admission still on, 315 operations were slow, against the release's 157, and four outcomes were late, against none. That is one run each, and was not repeated with admission off.
  Three other failures came late, two of them on the last commit. They were not traced.

Some checkers objected to documented behaviour: stale metadata, `send_notif` after a restart, an inbox file that a stop leaves, and a Mooncake wait of under 30 s. The release drew the same objections, but for the inbox file, which was not tried on it.
One run reported lost notifications because its own reader fell behind. The reader was mended, and the same seed then held.

## Not judged

GPUs, RDMA, libfabric and MPI, NIXL's plugin, stamped lists beyond LMCache's use, slewed clocks, a kernel that refuses `rseq` (only glibc's was turned off), a new boot id, sanitizers, real machines, and more than 32 live peers.

## Again, with movers, credits, probation and admission on

Another independent model repeated the check on e3fecd9d, and a part of it on 5337fab3, with Mooncake's engine in C++. Its verdicts are model-labelled.
It ran at idle priority on a busy machine, so it judged safety and hangs. Times are given only beside the release's in the same scene.

| Promise | Run | Outcome |
|---|---|---|
| A buffer that is given back or revoked is not touched, and nothing lands late | 56,000 puts, gets and transfers, spoilt or protected at once after success, failure, cancel and reset, with forks. On one host, on several with poor lanes, and into a full link. 186 faults in 12 runs, four with the release | Held. The checker caught forged words |
| A reader's notification, `unregister_memory` and `close()` each end the reading | On one host: 6,400 notifications by four APIs, 1,650 unregistrations, 500 closes, 220 faults | Held |
| The main job | 69,000 blocks, 44 faults, half the time with the release | Held |
| A dead sender's write lands on no later one | 74,000 NIXL and Mooncake transfers, 78 kills, on one host and several | Held, but for three that involved the release |
| Mooncake through restarts, by ports, etcd and a stand-in HTTP server | 34,000 transfers, 155 faults | Held |
| The inbox, on one host | 42,000 blocks, 55 restarts | Held |
| Odd memory and processes on one host | Read-only, `MADV_DONTFORK`, truncated, unmapped, protected and slow pages. A change of user, other PID and time namespaces, 1,600 sliced transfers | As the release, but see below |
| NIXL's partial metadata, listen port, monitors and reads of dead peers | 2,800 reads among reordered metadata, 87 calls and 1,100 monitored transfers under faults, five outages | Held |
| Credits and admission fail no live peer, and hang nothing | 68,000 blocks and adds in 25 runs, from up to 300 endpoints | Held |
| Every interface at once, with the release | 70 s | No objection on memory, order or delivery. Those on errors that were read were documented behaviour |

| Found, on e3fecd9d | The release | Then |
|---|---|---|
| A get from a peer on the same host, one of whose pages takes 45 s to fault in. The peer is killed or paused, or the endpoint is reset or closed | 2 s, or at once | No outcome until the page came. If a dead NIXL writer's source has such a page, the next writer of those bytes waits for it too |
| Blocks of 512 KiB on new endpoints, to three hosts that are each behind 60 Mbit/s and a deep buffer | 166 Mbit/s | 52 Mbit/s, with admission holding 148 of 150. At 30 Mbit/s one waited 65 s. At 300 Mbit/s, with 2 MiB and a shorter buffer, nothing was lost |
| A seccomp filter that kills on `process_vm_readv` | No effect | The process dies at a same-host peer's first long put |
| An engine with another cluster key asks for a living engine's name in an HTTP server | No such server | It got the name, and the holder gave it up |

The first and the last were then fixed, and the second in part; [the index](bugs/README.md) has their entries. So was the third, later: under any filter, the mover now needs `STILE_MOVERS=1`. Trying the call in a child process was rejected, since such a filter is as likely to kill for `clone` or `wait4`. The same model did not run the fixes.
Behind a foreign queue, one run in seven took 13.6 s to fail dead peers. That was not traced.
Two objections were the scenes' own, and nobody has checked their repair. A read ended before its peer's pause took effect. And an operation that meets a missing page halfway gives `cancelled`, as in the release, where the scene wanted `out_of_bounds`.
Not judged: memory that the kernel will not show to another process, DSCPs, credits' gains, sanitizers, GPUs, RDMA and libfabric.
