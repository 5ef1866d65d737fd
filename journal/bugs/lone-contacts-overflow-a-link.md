# Hundreds of nodes with a contact or two each can still keep a link jammed

**Status:** open. Only `stile-fleet` has shown it.

**Found by** the design of [the watch](../the-new-search.md), in simulation.

**How it shows.** A link carries 250 first contacts a second.

| Nodes | Load | After a cut of 3 s |
|---|---|---|
| 512, which have met the machine before | 80% | It works at 0.7 to 0.9 of the link, and takes from 20 s to over a minute to catch up |
| A new one for each contact | 65% | It jams, in six seeds of six. It is at the edge: earlier forms of the watch caught up in 10 s, in some seeds |
| A new one for each contact | 80% | It never does, and half of the contacts fail |
| 512 | Twice the link, and no cut | A quarter fail |

**Cause.** Admission cannot hold a node to less than one contact. A node that has never met the machine cannot tell its queue from distance, so its first contact costs a question, and more dials if that is lost too. At 80% a contact may cost only two packets more than its eight.

**What was tried.** To treat every long first contact as a full link left work standing for seconds on lanes that are merely long (214 of 4,000 seeds of `eclipse`), and did not cure this.

**Test.** `sim.fleet.KnownIssue*`.
