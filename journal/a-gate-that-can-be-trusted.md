# A gate that can be trusted

**The problem.** `.ci/run` took 31 minutes on 32 cores. It built and tested three times in turn, 14 of the minutes ran one test at a time, and the rest used eight slots. A skipped test
left one line among four thousand, so green could mean "not judged". [Judging time](judging-time.md) and [tests that failed by chance](tests-that-failed-by-chance.md) have the other halves.

**The limit.** The three builds, their tests and lint are about 365 minutes of CPU, which is 11.4 on 32 cores. The histories need 100 core-minutes, and leave about half of that idle by design.

**The options.**

- *One CTest for each build, on a third of the cores.* A history wants eight, so a quarter of the machine would idle, and the slowest build would end alone. Not built.
- *A scheduler of our own.* CTest has timeouts, skips and reports already. Not built.
- *`RUN_SERIAL` and resource locks in one run.* They cannot say "these may run together, but with nothing else".
- **One CTest for each stage, over the tests of all builds.** The runner asks each build for its tests, and writes each stage a test tree of its own.
- *Precompiled test headers* would save about 20 s by our estimate, and were not built.

Lint runs beside the last stage under `SCHED_IDLE`, so it never keeps a test from a core. It does not run beside the histories, whose cores are to be their own.

**What failed.**

- `PROCESSOR_AFFINITY` does nothing in Debian's CTest, and says nothing. The first full run had every history on all 32 cores; a test of the runner found that. Cores are now CTest resources, and a wrapper pins the test.
- A review made the runner pass a failing test, by giving it another's name, and pass a build with no tests. Both are refused now.
- One test skipped itself if a race had not happened in 200 tries. With a strict list of skips that would have failed by chance. It now waits for the race.

**The first run**, unpinned, from a fresh clone: 15 min 28 s, of which the builds took 281 s, the histories 223, the 72 timed tests 24, and the other 4,149 tests 301, with lint going on for 91 s more.
Pinned, it took 15 min 2 s. For a minute of that the machine's host withheld a fifth of the cores, and two ASan histories said that their time was not judged.
The aim of eight minutes for `./dev test` on eight cores has not been measured.

**What it then found.** Two runs passed, and the third failed in `StrangersNeverGetMoreThanHalf` under TSan, with 142 descriptors for 137. The test was right.
A listener gave a stranger's place away as soon as it had told it to go, and that connection's own task might not run for a while. So strangers could hold up to twice their half.
144 runs on crowded cores did not repeat it. A crowd that waits in the backlog does, ten times of ten, and is now a test. A place is now free only when its holder has hung up.

The run after that failed in two tests of `stile-bench pair` at once, with a race between the receiver checking a slot and an I/O thread reusing it. That one was TSan's blind spot: what orders the two is
a message to the sender's process, on a Unix socket. They had passed only because a receiver that sleeps on its doorbell happens to order them too. With a receiver that never does, 32 runs of 32 reported the race, and none
once TSan was told that every descriptor orders.

Two passes later, `LosesItsShareWhenItTurnsBad` waited a minute for word that a lane of 40 Mbit/s was slow, on a machine that was also compiling. We could not repeat it: with a sixth of a core, it is still named.
One way to fail was there to be read, though. The test began to watch only as it spoilt the lane, and a lane that had been called slow before that is not announced again. It now watches from the start, and waits for
the lane's state as well, so a second failure would say which it is. That this was the cause is a guess.

The next run failed in `Fork.AChildCanStartANodeOfItsOwn` under ASan, whose child hung. With 64 at once, 155 of 3,813 did, and a debugger found those that we read waiting in ASan's allocator, which it does not lock for a fork.
Some also waited for one of our own locks, which looked like a bug of ours, until its holder turned out to be the child's own thread, in that allocator. Children that allocate are now forked while the other
threads sleep: no hang in 3,591. The test that forks under traffic is as it was, since its child allocates nothing.

**Eleven runs, then.** Four failed, each in a way of its own, all among the untimed tests and while the machine had other work. One passed with a history not judged, since the host withheld a fifth of the cores for 42% of it.
The last three passed with time judged. From a fresh clone a run took 12 min 28 s, and with its builds in place under 9 minutes.
