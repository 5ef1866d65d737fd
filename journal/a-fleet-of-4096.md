# A fleet of 4,096

**Problem.** The target is 4,096 nodes and 320,000 handoffs a second. `scenario fleet` could not ask that: with 1,024 nodes on eight cores, a run of 10 s had printed nothing after 60.
A replay looks up every pair's handles before it starts, has three threads and two endpoints' state for each, and writes a line of JSON for each train. So it is not cold either.

## The question for separate machines

One machine has the cores for an eighth of the rate, and one kernel, one clock and no network. So:

**Do 4,096 nodes, all cold at one moment, hold 320,000 handoffs of 4 KiB a second? When a machine then loses power, and the network splits for 1.2 s and for 3 s, is every block right, and are only those peers failed that were really gone?**

At 2 MiB a block the same rate would be an extrapolation.

## The benchmark

| Option | Why not, or why |
|---|---|
| Mend `replay` | Its lookups, threads, plan and results would all change, under the rows that compare it with the last release |
| The pools of `mesh` | A request and a grant for each train, so two cold endpoints where the load has one |
| **Slots and a counter for each train, at places that follow from the trace** | Chosen. Among 4,096 nodes a pair seldom meets twice, so a ring was never reused anyway. It is a fifth harness, and its memory grows with the run |

- A slot that is never reused cannot show a late copy, which has the same bytes. So the receiver overwrites each piece's stamps once it has checked the block.
- Handles go from host to host, through one extra node on each. A rank's first connection is for its first train.
- Faults on borrowed machines are timed only to a second or so, and reach hosts at different moments. So hosts send each other a datagram every 25 ms, and the judge uses each pair's own gap.
  A failure is excused only if a *stated* outage took two seconds of *that endpoint's wait*, less 100 ms. A gap that nobody caused excuses nothing.
- A record is rewritten every second, so a host that loses power still says whether its blocks were right.

**Wrong guess.** Sources first came from the replay's pool, which grows by a huge page. Every node that fell behind then zeroed 2 MiB, which was a tenth of the profile.

## The watchdog

Each node's watchdog woke 40 times a second, for 5 trains in or out: 11% of the profile. It now sleeps until a run could be 75 ms old, and takes a run's age from its thread.
768 nodes, 7,500 handoffs of 32 KiB a second for 5 s, on eight cores of a busy machine, in turn:

| | CPU, s | p50, ms | p99, ms |
|---|---|---|---|
| Every 25 ms | 24.9, 23.9, 24.4 | 2.2, 2.0, 2.1 | 33, 26, 31 |
| **Every 75 ms** | 20.0, 19.2, 19.6 | 1.7, 1.5, 1.6 | 20, 41, 17 |
