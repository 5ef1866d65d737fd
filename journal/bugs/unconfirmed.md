# Suspected, and not reproduced

These were seen on older code, or inferred from the design. None has a test.

- A shortage of memory inside libcurl or its TLS library may end the process, and not just fail one request. So may one [just as a thread starts](new-thread-without-memory-ends-python.md).
- A child that is forked just as a lookup of etcd's host name ends, after over 100 ms, [may hang in its registry](python-forked-child-hangs-in-resolving-etcd.md).
- A `fork()` opens and closes no connection for about 20 ms a GiB, so a process of 100 GiB may miss the two seconds.
- A relay once reported that [2 of 4,864 flipped bits were not repaired](../flipping-bits-under-load.md#two-flips-that-were-not-repaired). 146,000 later flips held.
- That a lost RDMA card has stopped writing is [inferred from sysfs](../rdma-reads.md), which has been seen only on Soft-RoCE.
- With the old search, dead peers behind a foreign queue [took 13.6 s to fail](../faults-against-0.4.md) in one run of seven, and three other failures came late.
- Late in an outage, a fabric lane that passes only handshakes [may hide a sound one with a much longer RTT](../when-a-split-heals.md#a-false-leader). A live peer [has also failed](../breaking-names-nixl-and-rdma.md) when data returned 110 ms before the deadline.
- Behind a relay that still took connections, on busy cores, [an outcome took 2.43 s](../checking-every-promise.md#what-was-found).
- A live peer was reported as failed [once under TSan](../bugs-found.md#not-explained-a-cold-endpoint-failed-under-tsan), and [once on a saturated thread that shared its core](../tests-that-failed-by-chance.md#running-them-crowded).
- While its only lane was being damaged and its cores were shared with a compiler, a block of 2 MiB once stood still for 1,050 ms, where the history allows 1,000. On cores of their own, the longest of 50 such episodes was 743 ms.
- Over Soft-RoCE, [some steps broke the rules on time](../rdma-lanes.md), which may be the emulator's doing. Its kernel can also panic.
- Memory [grew by 8%](../08-the-history-check.md) in one soak test, and an idle peer [took 30.6 KiB](../measuring-release-0.3.md) among 512 nodes, where the bound is 14.
- Some of the simulator's seeds [may pass only by chance, or by its jitter](../which-rules-earn-their-place.md).
- After a peer and its neighbour on a bridge both restarted, one or two transfers by a typed address gave `peer_restarted` though the peer was back.
- On a target with an eighth of a core and 1,500 busy endpoints, 400 of 600 first contacts failed in one run, and 201 with 0.3.0.
- After a restore of etcd, a replaced holder whose virtual machine's clock stood still might [pass for a new one](corrected-clock-misleads-reached-claims.md).
- In six of 168 random scenes, work failed though a lane had been sound for 0.3 to 1.1 s. Three had a fabric that passed only SYNs.
- With a denied key, one lane that drops SYNs and 30 endpoints, resets once failed only after 3.4 s.
- A crowd on a busy thread might get `peer_failed` from a peer that restarted after more than 2 s. Four runs with 2,000 endpoints did not show it.
- vLLM's `MultiConnector` does not pass on the calls that copy to a host buffer, so on a TPU or XPU prefill might copy nothing. An abort might hit a retry that has the same id.
- With about 190 flooded I/O threads on four cores, [the script of a delayed revocation](k10-member-delays-revocation.md) reported 0.7 to 1.25 s in three runs. Its `snapshot()` takes 80 ms a thread there, as with 0.3.0, so time ran out, and the script then counts its own delays too. In eleven runs of changed copies, no revocation took over 0.13 s.
- Under `ulimit -v`, Mooncake's freed buffers once filled the limit after 16,384 holes.
- While libfabric waited for relays, 16 peers once took two cores.
- In the simulator, with `--weather calls --holds`, seed 20905 has work wait with nothing but the timer to move it, before any hold. That is one seed in 180,000.
- `Takeover.APutInDoubtNeverLands...` timed out once in its setup, on crowded cores. It seems to wait for a probe that can leave before the put does.
- The weights' history [failed once in 24 runs of 0.4.0](../weights-by-content.md#the-historys-one-failure), and not in 120 more. Its longer form once stood still for 90 s when the seed was killed, and not in about 50 more.
- Before Linux 6.11, a same-host read from a sender that has forked parses its maps for each slice. With that emulated, it ran about four times slower in two noisy runs.
- A later fetch's questions may hold up a seed's drain, if the round trip is 100 ms or more.
- With one typed and one untyped seed of weights, a refusal may depend on which answers first.
- An agent takes a change of inode number for a removed file, which may misfire on FUSE or CIFS.
- LMCache's NIXL client may race between `close` and a poll on another thread.
- With 512 outboxes and 8 slots on overloaded cores, an inbox passed 1,340 of 1,500 blocks a second after a pause, and its line did not drain.
