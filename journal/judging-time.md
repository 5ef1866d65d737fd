# Judging time

**The problem.** The [history check](../tests/history/README.md) excuses the time for which a node waited for a core, and put no
bound on that. On four cores the congested history excused 81% of its time, and passed with a deadline of 2.8 s. Under TSan it had
the opposite fault: limits on time measured the sanitizer, so that each history ran twice, once with eased rules, and still passed
only 8 times in 17. And the history with extra streams was skipped on any machine without 16 idle cores.

## A tenth

A run in which over a tenth of any one node's time was excused now says that time was not judged. Broken promises still fail it.

- *The mean of the nodes* would pass one node at 39% beside three idle ones. Real runs are uneven too: one had a mean of 9.6%, and 11.2% on node 3.
- *Failing such a run* blames the transport for the host.
- *Lightening the load until it fits* is done already, below eight cores. It cannot help the congested history, whose cost is the kernel's work on full links.

The worst node's share, with the run pinned, on a virtual machine whose other 24 cores were busy. Each figure is one run.

| | Release, 8 cores | ASan, 8 cores | Release, 4 cores | ASan, 4 cores |
|---|---|---|---|---|
| Plain | 1.4% | 2.5% | 18% | 10% |
| Congested | 3.7%, 1.1% | 7%, 20% | 76% | not run |
| Wide | 0.6%, 0.5% | 3.5% | 7% | 26% |

So eight cores are enough, but for the congested history under ASan, which is on the edge there. One more plain run on eight cores excused 27%, while the host was withholding them in four fifths of its time. Steal is now
summed over the run's own cores: the whole machine's would blame one history for its neighbours, or dilute what it suffered.

With the deadline changed to 2.8 s, all three histories fail on eight cores, with 207, 1,401 and 49 late steps. On four cores all
say `Not judged`. On two, the congested one says so and the others fail. On four or two it finds no late step at all, so the bound is all that keeps it from passing.

## What TSan judges

- *Scaling the limits* needs a factor, and faults that last that much longer.
- *More threads* tests other nodes than the ones that the other builds test.
- *Leaving out the rules that measure time* was chosen. Each is marked where it is defined. Six rules were split, so that their other part stays.

The 8 s bound on any step looked generous enough to stay. It is not: under TSan the slowest step took 5.7 s, after its excuses. So that
bound is timed, and one of 20 s is not. Each of the three histories then passed three times in three on eight cores, excusing 10 to 32%.
(The first plain one was recorded before the switch worked, and judged again.)

## Wrong guesses, and what was found

- **ASan would cost the congested history little.** It first excused 37%, 11%, 13% and 15%. A profile showed the cores 70% busy, and two wastes of the check's own.
  Every packet was looked up in 64 sets of faults, nearly all empty, which took an eighth of the cores; now only live faults have rules. That alone changed
  nothing that could be told from noise. And the loops that paint and inspect memory were instrumented. Marking them `no_sanitize` made it *worse*,
  since their helpers were then no longer inlined; they need `flatten` too. The figures in the table are from after both, and still span the tenth.
- **A rule was wrong.** An endpoint was reset against a restarted peer, sent a train with the dead one's key, and was held for 6 s before
  `bad_key`. The rule took that for an old endpoint left waiting by the replacement. A hold now excuses the wait only after such a reset, and a forgery shows that it excuses no other.
- **Forced streams found a defect at once.** With `streams = 6`, while single connections were being reset, two snapshots showed 6, 5 and 6 on the fabric: 17.
- **The checker was slow** only for the plain history, 16 s of 83. Parsing each file as one document, and applying the rules side by side, made it 10 s.
  The rest is faults, which were not shortened.

## The review

Someone who had written none of this looked for what now goes unchecked, and for what could fail by chance.

| Found | Changed |
|---|---|
| Under TSan a stuck hold was no hang. Held time is excused without bound, and every rule about a hold's reason was timed. | Two of those have untimed twins, at 20 s: a hold in an idle line, and one that outlasts its train. |
| The two nodes with forced streams both had the deep queue, and the one that is killed lent no pages. | The other mortal node is forced instead. It lends, and has the small queue. |
| The default, `streams = 0`, met only flaps. | Its trains also meet single resets, an outage and their origin's death. No streams are demanded of them. |
| A starved run whose forced streams never opened was only not judged. | It fails, since they open however busy the cores are. |
| The Python history excused gaps without bound. | It has the same tenth. |
| A reset that the dead process had answered excused a hold, if it was read once the replacement had been started. | The replacement must have been listening. |
| The late reset counted as exercised only if `ss -K` returned before the steps failed, about 100 ms later. | It need only have begun. |
| A report did not say how much the load had been lightened. | Each run prints its cores and its slowdown. |

In two congested runs under TSan, no train was held for as much as 1 s in an idle line, so 20 s leaves room. The Python history's first two runs under
the bound excused 23% and 42% of a node's time, on eight cores of a busy machine, and so were not judged. It has not been tried on more.

**One loss stays.** The second run of each history under TSan, with four more threads on each node, is gone. So there congestion, holds and the mishaps meet
only one to three I/O threads. The wide history now runs under TSan, with up to 16, but on open links. A race that needs both a hold
and four threads would go unseen.
