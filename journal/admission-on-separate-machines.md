# Admission on separate machines

## The question

[128 machines](when-a-split-heals.md#on-separate-machines) held 320,000 handoffs a second among 4,096 nodes, until the network split. They never recovered.
[Admission](the-clock-is-the-peers.md) was built for that, but has run only on two or four imitated machines, whose one shaped link stands for the tunnels. There a node has at most 96 peers, and meets each again within a second. Here it has 4,095 on 127 machines.
One machine has the cores for an eighth of the rate, and 64 were half full at half of it. So the smallest cluster that can answer is 128 of 8 cores:

**Do 4,096 nodes at 320,000 handoffs of 4 KiB a second recover from a split of 3 s, where d1fd20d7 on the same machines does not? When a quarter of them restart at once, does only work for the dead fail, and how soon?**

The runs say nothing of bandwidth.
The machines are virtual, and their traffic goes through tunnels in user space, which take some of their cores. Each cluster had other machines, of uneven speed, so only runs on one cluster compare. Ports failed throughout, and no block was wrong in any run.

## The first cluster

One run each, of 30 s, with the halves split for 3.5 s after 10 s.

| | Handoffs failed | Failing in the last second of load | Machines that failed over half of theirs |
|---|---|---|---|
| d1fd20d7 | 39% | 54%, and rising | 29 |
| With admission (dbb6e115) | 24% | 26%, and rising | 18 |

**The split was not the cause.** Both had begun to fail in their third second. The slowest machines jammed, one after another, and never came back. The run with a restart never began, since it followed d1fd20d7's at once and most hosts could not read the others' directories.

TCP's counters on a jammed machine said why. For 18,750 trains it had made 311,000 dials, and repeated a SYN or its answer 1.2 million times. A sound machine made 131,000 dials, most of them to the jammed ones.

**No window can cure that.** A node has a train for any one machine every six seconds, so it seldom has even one contact there. The machine gets 625 a second all the same, and once it is slow to answer, each becomes some 25 dials.
A budget for retries would not either. While one machine in 128 is silent, every node is well within any budget.

So the second question for such a cluster was: **does a sparing search keep the slow machines from jamming?** No imitated machine has shown that jam.

## What was changed

[The new search](the-new-search.md) has since replaced these rules.

- **A sparing search** makes 6 dials in a silence, and 11 if they are refused.
- **A listener repeats its answer to a SYN once,** and not five times.
- **Behind a full queue the clock is the machine's.** Nearly all messages that failed at five times a link's packets had used up their two extra tries, while their machine was answering others all the time. TCP's back-off alone outlasts those.
- **A refused endpoint gives up its place at once.**
- **A silent machine's held work makes only its last calls.** This replaces a rule that released all messages once nobody had answered for one timeout. With a window of one, a single lost packet did that.

They were built and measured together, so what each gains alone is not known. On one machine, with four scenes at a time on four cores that were also compiling:

| Links of 1,500 packets a second | Before | After |
|---|---|---|
| Warm, at five times the link: live work failed, of 24,944; goodput | 3,318 and 4,000; 157% and 151% | None in three runs, and 22 before the last fix below; 308 to 408% |
| Cold, at five times: the same, of 13,868 | 0 and 1; 103 to 107% | None in four runs; 105 to 107% |
| A quarter restart at 100% of the link, and are down for 3 s: live work failed; the slowest failure for the dead | 4; over 13 s | None in four runs; 13 to 15 s |
| The same, warm, at twice the link | None; 5.6 s | None; 5.8 to 6.5 s |
| Cut at twice the link: the slowest failure | 7.8 s | 3.9 s, and 2.0 s at the median |
| A split of 3 s at 80%: the last failure after the heal; drained after | 1.9 s; 12.1 s | 0.7 s; 9.7 s |
| A split of 1.2 s at 50%: failed | 7 | 0 or 1, in four runs |

What failed on the way:

- **Releasing only the next round of the line for a silent machine.** A peer whose first waiter had left out of turn was in no such round.
- **Backdating only those who were released for that reason.** One that got an ordinary place a moment earlier had its whole two seconds, and its peer's other work with it.
- **Excusing a silence only while dials were being lost.** The window ends the losses, but not TCP's back-off: 22 messages failed.
- **A lane's last call counted as its return,** since it had not been tried for a second, and so a path that passes only handshakes earned overtime.

## The second cluster

One run of the same scene, of the changed code alone. These machines may have been better ones.

One machine jammed, which needed over twice the CPU of any other, and 1.2% of handoffs went on failing with it. Among the other 127, 13 trains of 2.4 million failed that had not met the split. The fleet was back at its rate in the second after the heal.

That machine still made 14 dials a train. By its log it kept losing sight of its queue. Its own ranks answer each other promptly, which it could take for the end of the queue on its link, and it forgot that queue after 12 s with no answer. Now only dials that leave the machine count, and a queue is remembered for 30 s.

## The third cluster

The second had no d1fd20d7 beside it, and neither had a restart. So the first question stood, for the final code (05611dfc) and d1fd20d7 on one cluster. The latter was built with this benchmark's restart.
[Sizing](older-figures/separate-machines.md) has the figures, of one run each: the split and the restart with the new code, and then the restart and the split with the old.

**The fleet recovers from the split, and d1fd20d7 does not,** though its split was the shorter. But it collapsed far less than on the first cluster, so much of the difference between the first two clusters was their machines.

**It is not yet true that only work for the dead fails.**

- In the run with a split, 3,848 trains failed that had not met it. Four fifths were for two machines.
- In the run with a restart one machine jammed before the restart, and four others had spells of it. Among the other 123, no work for a live peer failed. There work for the dead failed after 1.6 s at the median, 3.1 s at p99 and 5.6 s at most.
- That is later than with d1fd20d7. By reading, a sparing search takes longer to meet a successor on every lane. That was not traced.
- Work for a slow machine now waits where it used to fail, so p99 was 3 to 10 s in most seconds.


## The histories objected

The clusters ran a version in which one late answer was enough, both for a sparing search and for an excuse. Five of the gate's histories then broke promise 6, on four nodes that were not overloaded: a paused peer failed after 2.9 s, and a reset stood still for 2.4 s while the fallback was sound.
With the excuse switched off, the first went, and with both off the congested history passed.

Now both take eight late peers, as holding messages already did. An excuse also takes lost dials, and the second dial goes to the fallback. That gives up one cure: on a busy link with a short queue, work that met a split can again fail in the first backlog. [A later entry](what-a-full-queue-is.md) has what that version still broke, and the cure.

## What is left

- **A dead process is asked only in its turn,** if its machine lives and the node's line is long. To ask sooner takes three packets for each peer with held work, which a full link does not have. Work for a process that has a successor waits for a turn like any other.
- **A paused process behind a full queue fails up to 10 s late.** Its kernel connects and acknowledges, just as that of one whose answers are being lost.
- **Goodput at five times the cores was not measured again,** for want of idle ones. In a profile, the benchmark's own threads took 29%, and nothing of Stile's took over 3%. Each handoff still made 1.8 dials.
- **A machine that cannot carry even the first contacts that come to it stays jammed.** That would take a window of less than one, or credits for contacts.
