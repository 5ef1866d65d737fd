# Probation: trying a poor lane with copies

**Problem.** An independent model that operated a small cluster found a link at a tenth of its rate twice as costly at p99 as a cut one. `stile-bench scenario card` shows the same, for loss and flapping too.
A dead lane costs one hedge. A poor one is believed slow and gets little work, but is tried again within 400 ms, and a block waits for each trial. With a block every 10 ms that is more than one in a hundred.
A new endpoint knew nothing, so with cold endpoints every train paid.

| Option | |
|---|---|
| Try it less often | A repair would be seen later, and p99.9 would be as before |
| Try it with probes | A probe passes a slow or lossy link at once |
| Try it with padding | The wire has none, and a put that was never issued is not safe by the protocol's own rule |
| **Try it with copies of puts that the other lanes carry too** | Chosen. Duplicates are already safe, the wire is unchanged, and nothing waits for them |

[The protocol's page](../docs/internals/protocol.md#lane-health) has the rule. The first strike is free, since one stall is usually chance. The term grows only for a lane that fails *between* passes, so one that was steadily slow is back in about 100 ms.

## Results

p99 in ms of lone blocks over links of 2 Gbit/s, on 32 quiet cores. Three runs in turn, of about 240 trains each. So p99 is the third slowest, and the first strikes are in it.

| Lane 1 | Before | With probation, and [shared records](sharing-a-ports-failure.md) |
|---|---|---|
| Sound | 7.7, 7.9, 7.3 | 7.6, 8.0, 7.5 |
| Dead | 12.5, 19.1, 14.4 | 7.8, 8.0, 8.2 |
| A tenth of its rate | 18.0, 24.6, 17.2 | 6.2, 15.9, 5.7 |
| Losing 2% | 16.2, 14.0, 10.8 | 9.8, 11.3, 10.8 |
| Down for 100 ms in 300 | 15.0, 18.1, 19.1 | 8.1, 8.2, 7.8 |

With cold endpoints, on four busy cores, the slow lane's p99 fell from 21.2 ms to 10.9, beside 9.7 and 11.2 for a dead one (one run each).
In the simulator's `card` weather, p99 is 1.01 times that with the lane dead.

**A lossy lane misses the aim, at 1.3 to 1.4 times a dead one.** Most of its losses are repaired too soon to be strikes, so it often serves its term, and then costs another hedge. A longer term would break the bound on seeing a repair.

**Costs.** While a lane passes its trials, up to 1 MiB is sent twice every 8 ms: 7.6% of the bytes in `card` weather. The median train is that of two lanes, 4.7 ms, where a lossy or slow third had made it 4.2 to 4.6.
A lane under a sixth of the others' rate no longer adds its little to short trains.

## What failed

- **Probation for all work.** In 18 of 600 uneven seeds, two losses on a full link benched a sound lane, and a long train took a third longer. Such a train hardly feels the striper's own trials, so probation now ends 100 ms into any work, and later strikes do not count.
  An endpoint that is never idle therefore meets a poor lane as it did before.
- **A trial of 1 MiB whenever the lane was free** sent 2.2 to 2.8% of a stream twice, where the tests allow 2. It is now sized and spaced by the other lanes' rate while the work lasts.
- **Spacing by the clock alone** still failed that test once, at 2.01%, under TSan. A stream whose receiver is the bottleneck is a series of lone blocks, and each idle moment ended the ration. That run was not traced.
  With a receiver that sleeps 70 ms for each block, one run of two sent 2.5% twice. A lane that keeps failing now waits for 64 MiB of work, or 2 s, and the worst of eight runs with sleeps of 20 to 70 ms was 0.7%. Below 160 MB/s a repair is seen later than 400 ms. The results above are from before this.
- **A term of 640 ms from the first relapse** kept a lane that had flapped away for longer than 400 ms. It is 320, and 800 only once that has proved too short.
- **Eight bytes in each connection and path** took an idle peer past its bound of 11,900 bytes. The state now lies in padding, or apart.
