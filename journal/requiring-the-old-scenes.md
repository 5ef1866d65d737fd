# Requiring the old scenes

**Problem.** Eleven reproducers in tests/known had stopped showing their bugs. There a relapse cannot fail the gate. But a required test that fails by chance is worse, and none had been run often.

## Which hold

Each ran with its limits, timing and load as they were, two or three at a time on four cores, mostly beside a compiler or other tests. The gate gives each four cores. One that showed even once stayed.

| Scene, by its old name | Showed | Now |
|---|---|---|
| `far-peer-fails-with-1024-descriptors`, `first-contact-on-a-full-link`, `full-link-fails-peers-after-an-outage`, `mute-fallback-takes-a-turn`, `ration-misses-the-fallback-on-a-broken-mtu`, `saturated-node-misses-a-late-return`, `turns-on-a-slow-link` | In none of 30 runs or more each | [Required](../tests/scenes/README.md) |
| `few-descriptors-outlast-an-outage` | 3 of 8 | Known |
| `saturated-node-reports-failure-late` | 1 of 6. Two more runs were too starved for a verdict | Known |
| `broken-mtu-stops-gets` | 1 of 9 | Known |
| `throng-misses-a-sound-lane` | Its three seeds hold, but two others fail a moment late | Known |

Those rates are for crowded cores, and were not measured on quiet ones. Thirty clean runs cannot rule out one failure in ten. The required scenes stay in the last stage, so the gate is no longer.

**Counting no failures proves little.** These scenes would have held with a node that had crashed. They now also need every node alive, no wrong or early block, and some work applied. We first asked for a step that succeeded, and one scene has none by design: 180 trains share 30 Mbit/s, so no block ends within its 23 s.

## That a scene holds does not mean that its bug has gone

In every scene many endpoints share a peer, and since [one search for a peer](one-search-for-a-peer.md) an answer to one saves them all. So we gave each a process of its own ([the patch](variants/scenes-with-separate-peers.patch)), with two such runs at once on four cores.

| Variant | Failures in each run |
|---|---|
| 180 senders, a full link, three outages of 1.5 s | 182, 52 |
| 300 first contacts on a full link | 941, 1 |
| 250 senders on a full link, into 256 descriptors | 174, 85; and 158 with 16,384 descriptors |
| 250 peers, 500 descriptors, mute lanes | 0, 1, 0 |
| 250 peers, 320 descriptors, a broken MTU | 0, 0, 0 |
| 250 peers on a saturated thread, outages of 1.8 s | 0, 0 |

So four lines stay among the known issues, and only those of the broken MTU and of turns on a full link went. How much of the first three rows is the lack of cores was not measured. The variants are not in the gate, since their hundreds of processes would starve the scenes beside them.

## The rest of the audit

- **2,250 ms.** The histories allowed 2,300. No rule objected to the lower limit in eight runs on four cores, of which only one had its time judged. With no excuse at all for waits for a core, the longest wait was 2,008 to 2,085 ms in the five kinds of history. Two runs beside the simulator had 2,331 and 2,611 ms before their excuses, and under 2,000 after. The Python history still allows 300 ms, from the start of the outage.
- **`crawl`** fails none of 600 seeds. At the rates that had been taken out of it, `creep` fails a live peer in one of 600, where 136 did, and stands still in 24. [Both are known](bugs/x23-creeping-link-fails-living-peer.md).
- **One later run broke the limit.** After the last changes to admission, dialling and threads, the saturated history ran five times on four cores. In one, four steps waited up to 2,586 ms with no lane, with about 1% of the time excused. That breaks the old limit too. The others had 2,013 to 2,060 ms. The record was lost, and the cause has not been traced. `Admission::excuse_return`, which is new and can add up to a second, is a guess.
