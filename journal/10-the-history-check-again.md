# The history check again

The scheduler, the staging of early puts, the wire format of long puts, the reissue timers and the
submission path had all changed since [the last check](08-the-history-check.md). It was repeated, still
without reading the transport, on a machine that was busy with other work. **No promise was seen to break.**

## The runs

Each was made once. The last two have the additions below.

| Run | Transport at | Faults | Handoffs | Lanes replaced | Result |
|---|---|---|---|---|---|
| `history 21` | 8d3c458 | 557 | 103,146 | 10,194 | Kept |
| `history 22` | 8d3c458 | 571 | 102,311 | 10,565 | Kept |
| `soak 6` | 8d3c458 | 2,768 | 515,568 | 48,555 | Kept |
| `soak 23` | 8d3c458 | | | | **Failed** after 7 s |
| `soak 27` | 8d3c458 | 2,775 | 513,632 | 50,278 | Kept |
| `history 28` | 8939a60 | 543 | 101,571 | 9,755 | Kept |

In seed 23, a node died of SIGHUP while the driver had it stopped. The checker reported the crash, and 18
`peer_failed` that it could not explain by a fault. The shell that had put the run in the background exited
during that stop. A stopped `sleep`, started in the same way, dies in the same way, so this is not Stile's
doing. The seed was not run again. Keep the shell open.

In soak 6, one node's memory went from 135,008 to 139,972 KiB: 3.7%, where 5% and 2 MiB are allowed. The
other three long lives grew by 1.2% or less.

**After the last fixes,** at 8939a60, a second checker ran two more soaks side by side, with the workload as it was before the additions below.
Seeds 6 and 31 kept every promise, over 514,168 and 509,961 handoffs, 62,684 reset connections and 115 kills. The
busiest node's memory fell by 8% in one and rose by 4% in the other.

## Promises that had no history

**Regions with a `first_offset`.** Three regions in four now have one, so every rule applies to them. Probes
also send long puts that begin before a region, overrun it or wrap round 2⁶⁴. At first these had at most seven
pieces, and the check passed on the transport from before ae55ffe, which has the bug. With up to 33 pieces,
it fails there and passes now.

**Python and the Mooncake engine.** `./dev python-history` is new; [its rules](../tests/history/README.md#from-python)
come from the two documents. It takes minutes, so it is not among the tests.

| Seed | Transport at | Faults | Engine transfers checked | Plain ones checked | Cut short by a revocation | Result |
|---|---|---|---|---|---|---|
| 24 | 8d3c458 | 459 | 79,577 | 91,051 | 1,077 | Kept |
| 25 | 8d3c458 | 459 | 60,096 | 71,167 | 1,055 | Kept |
| 29 | 8939a60 | 459 | 87,346 | 93,871 | 1,323 | Kept |

Its first trial reported 11 successes whose bytes were missing. The rule was wrong. All 11 began after a
restart, and after another transfer had failed, when the replacement had registered the same addresses.
[mooncake.md](../docs/mooncake.md) says that such a transfer is meant for the new registration, and the client had
looked in the dead process's memory. They are now counted apart, and are about one transfer in a thousand.
It is a real hazard of raw addresses: only the first transfer is warned of a restart.

**Still without one:** the C API, the libfabric provider, and discovery by `host:port` or etcd, except as the
engine uses the first. They have only their own tests.

## The fault tests that were replaced

| Change | As strict? |
|---|---|
| c66cc83, `torn_blocks` | The control without a fence is. The fenced half lost its stalls that overlap and end under later blocks, though nothing was wrong with it. That workload is back, as `Fence.HoldsWhileStallsOverlap`. |
| 60b3bfb, the Mooncake test of threads | Yes. Every assertion stays, and there are at least 31 turns of meddling in place of 30. A stale address no longer fails the shared endpoint, so a bad key now does. |
| 9d68546, the Python test of handoffs | Yes. The first 25 blocks are as they were, and 40 are added. |
| 7ceee05, the C sweep of allocations | Yes. The lookup is now starved too, except while it closes its endpoint, which [c.md](../docs/c.md) exempts. |
