# Checking release 0.4.1

What was run on the last fixes, and which tests they changed.

## Tests that are looser than they were

An independent model read each. None of the three was in a release.

| Test | Change | Why |
|---|---|---|
| `sim.fleet.AndSixteenNodesBehindAShortQueue` | It judges the mean of ten seeds, allows about one failure a run, and has no bound on catching up. The old bounds are [a known issue's](bugs/short-queue-barely-catches-up.md) | It had passed by the luck of its seed, as one in twelve does. Over 100 seeds nothing changed |
| `sim.fleet.SoDoFiveHundredNodesAtFourFifths` | Ten seeds, with three failures in 80,000 contacts where it allowed none in 8,000, and 20 s to catch up where it had 30 | Likewise: 39 of 300 seeds have a failure now, and 41 had before |
| `history.FirstContacts*` | For an endpoint that is older than its work, bytes from its peer begin the two seconds anew. Unlike the other histories, it lets one answer excuse several such endpoints | A stopped peer's kernel goes on retransmitting |

The history's client now [sees all its sockets](bugs/history-missed-half-the-sockets.md), which the reader found sound. Two tests of drains that required [a rule which lost work](bugs/drain-takes-a-lone-refusal-for-a-death.md) went with it.

## Runs

| | |
|---|---|
| A million seeds | [Five fail](bugs/sixteen-seeds-in-a-million.md), all on time |
| Planted bugs | 139 of 139 are caught |
| Ray, and vLLM at sizes 1 and 2, under faults | Pass, before the last fixes of drains and admission |
| An independent record of requests, on fae070f4 | No lost data or wrong answer in 52 million operations and 1,293 faults, with overload, movers and nodes of 0.4.0, nor in weights, inboxes, drains, NIXL or Mooncake. It found [a late verdict](bugs/two-paused-peers-put-off-a-failure.md) and [a standstill](bugs/past-pause-holds-a-failover.md) |
| The saturated history, and the congested one under ASan | Seven runs each held, with verdicts within 2,197 ms |
| A GPU | None was to be had |

One run of the gate met a host that withheld cores for over 80% of the first histories' time. Three were not judged. The fourth, under TSan, broke no rule but failed, since no handoff was both applied and failed while answers were lost: its nodes ran so little that no two seconds were up. Other runs have 22 to 57 such handoffs. The test is unchanged.
