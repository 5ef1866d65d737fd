# Tests that failed by chance

**Problem.** A gate that fails by chance is run again until it passes, and then it guards nothing. Two tests did that rerunning themselves. And we wanted
to run one test on each core, where there had been one on four.

## The hunt

Seven tests at a time on five cores, often with a compiler beside them, in random order (the first run under TSan had five). Histories and the suites that end in `Timed` were left out.

| Build | What ran | Failed |
|---|---|---|
| Release | The GoogleTest suites on real sockets and the C tests, twice (those that need etcd or promtool, once) | None |
| ASan | pushback (after the first moves), ports, faults, prior_art and node, once | None |
| TSan | ports, faults, prior_art, node and tools, twice; chaos, starvation, hostile, replay, operations, libfabric and registry, once | None |
| TSan | pushback, eight times | Seven failures, below |
| TSan | pushback, twice more, after the last of the moves below | None |

| Test | Bound | Seen |
|---|---|---|
| `LetsTheOldestTrainsEndFirst`, 3 of 16 runs | Under 0.3 of pairs reversed; the mean end under 0.69 of the whole | 0.30 and 0.37; 0.73 and 0.77 |
| `IsNotTakenForAFault`, with 5 ms of buffer | Under 1% sent twice | 1.03% |
| A lane that turns to 100 Mbit/s | Under 2% sent twice | 2.3% |
| A lane that loses 5% | Under a tenth of the bytes | 0.1006 |
| The same | Called `slow` for three quarters of the time | 0.23 |
| Replies at 1 Mbit/s, in earlier runs on a shared machine | Under 2% sent twice | 2.6-3.0% |

No byte was wrong and no operation failed. Each is a policy that rests on time. We take it that a train whose thread waits for a core looks stalled, and that
a lossy lane is not slow beside siblings that the processor holds back, but we did not trace them. That matters most for the 0.23: under real loss,
an alert on `slow` [did come and go](bugs/slow-lane-alert-comes-and-goes.md), and the simulated lane, which only pauses, does not show it.

## What moved

Those tests' policies are now in [tests/protocol/pushback_test.cpp](../tests/protocol/pushback_test.cpp), with the same bounds, on the same networks at a sixteenth.
Real sockets keep the loads, the check of every block, and the events and names that an operator sees. They also keep every bound of the lanes at 1 and 40 Mbit/s
and the longer one, and of slow replies, that has not failed. We had moved those too, and put them back. One then failed: a sound lane's share, measured once, was 0.11-0.19
against 0.2 in 4 of 72 runs, in all three builds. So only the simulated clock shows that work returns to a mended lane. We broke each policy by hand:

| Broken | Sound | Broken gives |
|---|---|---|
| The youngest train goes first | 0.06 of pairs reversed | 0.54-0.62 |
| No train is held | Mean end at 0.66 | 0.88 |
| A lane is hedged after 1 ms, for free | Under 1% sent twice | Over 100% |
| A poor lane is tried without rest | 0.4% sent twice | 3.3% |
| Shares ignore the rates | Under a tenth of the bytes | 0.16 |
| A slow lane is never tried again | Over a fifth once mended | Nothing |
| Replies are not timed | Under a tenth of the gets | A third |
| One good spell clears the name `slow` | Slow all the time | Half of it |

The last went unnoticed at first. A lane that stands still for 200 ms at each loss never looks sound, so we added one that stands still for 20 ms, which we
found by trying sixteen kinds. We first held it to a tenth of the bytes like the others, and it failed, with 0.103. That bound was wrong: twenty pieces take it 7 ms
and a pause of 20, which is 390 Mbit/s beside two lanes of 1,500, so a perfect sharing gives it 0.115. Its bound is a quarter over that, 0.144, as for the lane of 40 Mbit/s.

**What was lost.** These links drop no packets: a loss is a pause, and the crowded link has no buffer to overflow. The simulator has real losses, and bounds
what congestion sends twice and what a poor lane costs, but over many seeds.

Its *convoy* weather has the sixteen trains and both bounds on their order, behind queues of 5 and 50 ms that overflow. We meant to hold every seed to them, but
10 of 600 miss, narrowly: nine have a mean end of 0.69, and one has 0.31 reversed. (By the clock, not by work done as the old test had it, 9 of 100 missed.)
So the real test's failures need not all have been the machine's. The bounds must hold in 95% of seeds, which is less than the old test asked. Planted bugs that let the
youngest go first, or hold nobody, are caught. A convoy also sends 2.1% of its bytes twice, which is more than congested weather may, and which nothing bounds.

It was meant for the gate, and is not in it. Five seeds in 3,000 break the *failover* checker's second, with or without the cap on when the fallback is dialled; one of them is among
the test's 300. Neither its seeds nor that limit were changed. It stays as a reproducer for the lane policy, and until that is mended, the order of trains under loss is checked only by hand.

## Tests that tried again

- **Small operations beside a held train** were repeated until five fell within one hold, since a hold can lift for a moment. They now run once. On the simulated clock,
  they must take exactly as long under a hold as without one.
- **Puts by every card, with ARP as it comes,** took new endpoints until one was bound to its cards, since a slow dial loses to the next, which is not bound. The test now
  drops those until the lanes are up, and has one endpoint. That the first dial is the bound one is tested without a clock.
- **A mended lane's share** was measured until it was large enough. It is now measured once, on the simulated clock.
- **Extra streams** opened only where cores were idle and a trial paid, so their tests waited for luck, ran alone, and skipped on a small machine. The setting `streams` opens them
  anywhere, and the tests pass on one core. Opening by trial is tested on the simulated clock, as before.

Loops that repeat a fault until it has struck, and judge each round, stay: no round's failure is forgiven.

## Kills that missed

`Mpi.*WhileLanesAreKilled` timed out on an overloaded machine: four runs of six, with three at a time and eight busy loops on four cores. Nothing hung.
In those 60 s the ranks did over 8,000 operations and lived through over 300 kills. But the test also waited until each rank had sent something again, and a rank that is short of CPU spends
nearly all its time between operations: one had none struck in 314 kills. The 80 kills are as they were. After them each rank's lanes are now stalled until it has an operation under way, and then killed, and it must
send something again after that kill. Under the same load that passed six runs of six, in 14 to 22 s.

## Another test's node

`PrivateFirstLane.OneThatHasDiedFailsNoOther` once got `FI_ECONNRESET` for `FI_EHOSTUNREACH`. Tests that run side by side gave their nodes the same made-up first lane, and one that also comes by a dead node's port is, rightly, taken for that node restarted.
With only 900 ports to choose from and such tests beside it, it failed so in 3 runs of 20. Each process now makes up its own lane. What the tests check is unchanged.

## A slow lane that was not slow under TSan

`SlowReplies.TurnGetsAwayFromTheirLane/100` once gave a lane of 100 Mbit/s 0.1001 of the gets under TSan, where it allows a tenth. That share grows as the processor slows, with 0.2.1 as now: with twelve runs on four cores,
sound code failed 24 times of 24. Sound code puts 15 to 31 Mbit/s on that lane however slow the others are, and with the policy broken by hand it is 66 to 80. So under TSan the bound of a tenth now holds if the lane carried over 50 Mbit/s.
The other builds are unchanged. A first try, which slowed the lane to 25 Mbit/s there, was undone: an independent check showed that it missed two breaks of the policy. The measurements are that check's, and so is the rule, but for its 50 in place of 40.

## What is still near a limit

Under TSan and this load, the tests of running out of memory took up to 142 s of the 180 that a test is allowed, and those of chaos up to 100 s.
`ByTrainsThatNeverEndStarvesNobody` and the tests of holds still assert policies on real clocks. They never failed, so they have not moved.

## `Striping.OneLargePutIsSpreadOverTheFabricLanes`

It failed once in a gate, under ASan: one lane got none of the put. On the same busy machine it then failed once in 195 runs at 87889c4, and at 8d57680 in none of 197, and once in 119 under ASan.
So it is older than the changes to identity. Its cause is not known, and it is unchanged.

## Running them crowded

One gate of seven had passed, each time for other tests. So the untimed tests were run in random order, twenty at once on four cores that builds also used: some 20,000 runs. Apart from those that only ran out of time:

| Test | Cause | Mend |
|---|---|---|
| `Replay.BlocksOfEverySize...`, under TSan | A relieved I/O thread was not joined until its node stopped, so a process that just exits had leaked it | The watchdog joins it |
| `Sealer.AWriteCanStopAtEveryByte...` | It yielded in a loop that does its own work, which took minutes on a shared core | It does not yield |
| `Takeover.APutInDoubt...` | It waited for a probe that had left before it looked | It counts from before the put left. The probes can also leave ahead of the put, so a fallback that has been dialled will do too. That passed 480 crowded runs |
| `RunningOutOfMemory.*`, under TSan | 80 s of its 180 on a quiet machine | Three parts, which together fail every allocation |

A gate and other work found four more:

| Test | Cause | Mend |
|---|---|---|
| Any Python test that runs a program with asyncio | Development mode logs a step of 100 ms, and the test wants nothing logged | That one line is ignored |
| `AnOverloadedNode.QueuesAMillion...` | By reading: the heap was trimmed once, perhaps before the endpoints had freed their buffers | They ask for another trim |
| `Memory.AnIdlePeerKeepsNoBufferOnAnyLane` | It read 12,200 to 12,600 bytes a peer against 12,288, and passed when a lane or two had been hung up. With glibc's thread caches off it read 11,680 | 400 peers in place of 100, where it reads 11,740 to 11,790. A second reader found the old bound looser there, so it is 11,900. The sanitizers have no such caches and keep theirs: TSan reads 12,100, and failed a gate when it was given the new one |
| `...FailsNoOtherPeerThoughHundredsWaitForIt` | The watchdog took two ticks for each blocked run, and so most of the two seconds | It looks again as soon as a stand-in has begun |

A wrong lead: a race in `pair --pull` was the loop's own fault, for leaving out one of the test's settings.

Left as they are: `SaturationTimed.NoneFailsInAnOutage...` failed once in ten when its thread also lacked a core, and in none of 48 with two cores.
The second reader notes that those programs no longer fail by the way if Stile blocks their loop, and that a control frame just before the takeover's put would now pass for its probe.

## The rehearsal of flips

Before a history starts its nodes, it flips bits under plain TCP, and wants to receive exactly as many as the kernel counted. On busy cores it once got 117 of 118.
The likely cause is a flipped retransmission that TCP dropped as a duplicate. The rehearsal is now repeated if retransmissions can explain a shortfall, and must still come out exact.

## An exit under daemons that make garbage

One such program did not exit in 120 s, under ASan on busy cores. By reading, the test is at fault: each finalizer sleeps while eight threads make more cycles, so a collection
that falls to the main thread hardly ends. The finalizers now sleep only on the daemons, which are what is tested.

That left a second stall: `Thread.start()` waits while its new thread collects the garbage of those that already run. With 30 daemons, starting took 4 to 6 s. They now make cycles only once all have started,
and it takes under one. In each of 30 runs a daemon was in a finalizer as the exit began, as before. But with the guards around raising an error removed by hand, no version of this test failed in the release build, nor did the released one.

## A hunt after half of the gates had failed

We repeated the timed, untimed and known stages of all three builds in random order, with more tests to a core than the gate has.

| Test | Seen | Cause | Mend |
|---|---|---|---|
| `AStandingFault.KeepsNoSocket...` | 2 of 7 crowded runs | It counted every descriptor, and an I/O thread that starts late takes three. An earlier guess, that lanes were still connecting, had not cured it | It counts sockets. It passed 200 runs, and still fails without its bug's fix |
| `AnyDriverLaneFaults.ACounterAnnounces...`, under TSan | 1 of 6 | It wanted something to have been sent again, but its faults last 1 to 31 ms, and there all 25 can miss | Those rounds are unchanged. One more, judged alike, has a stall that lasts until a piece has been sent again |
| `LostHangUp.KnownIssue...`, under TSan | 9 of 40 crowded runs | By reading: a target that has caught a put half way sends keepalives for a while, and these found the lost hang-up, so the bug did not show | It waits until that watch is over, and passed 40 of 40 |
| `Learning.APeerThatRestartsWithOtherLanes...`, under TSan | 22 of 500 crowded runs | Given lanes are now kept for good, so a reset can list them again behind a successor's. They went after 3 to 45 ms. Waiting for the reset before the ping still failed 3 of 400 | The successor's lanes must come first at once, and the others must then go. That asks less than before, when they had to be gone at once |

Left as they are:

- `...FailsNoOtherPeerThoughHundredsWaitForIt` failed about one run in ten on cores that had twice their load, and in none of 20 on two or four quiet ones. There the bystander waits 1.0 s of its two: 3.6 ms for each stand-in.
  Under `strace`, a stand-in meets its page only after the watchdog's early look, so each costs two more ticks. That is [the open bug](bugs/slow-readers-use-up-the-stand-ins.md), and no fault of the test's.
- `DeadlineTimed.APeerThatWasNeverReached...` once took 2.63 s of its 2.25, on full cores, just after the host was seen to withhold a quarter of their time. Then 300 runs passed.

The first has since been [fixed](bugs/slow-readers-use-up-the-stand-ins.md). The second cannot be, in the product: promise 6 does not count time for which the origin was starved, and the simulator fails an origin that does.
So a test that holds the wall clock to 2.25 s needs its cores. The same goes for `SaturationTimed`, which has that limit again: with three processes to a core, one of its cases took 3.3 s.
`NoneFailsInAnOutage...` passed 19 more runs beside eight busy loops on six cores, so its one failure is still unexplained.

The simulator's seeds in the gate are fixed. *Throng* gave the same counts on one thread and on three, and the same trace twice.

## An exit that overtook the last receive

`test_an_exit_waits_for_work_that_awaits_its_turn` failed once in the gate, with the warning that an inbox was closed with one block in it. The warning was right. An exit waits until the last block has landed, and not until the test's own thread has taken it. A pause of 20 ms before that receive shows it every time.
The receiver now leaves the last block, and the test requires just that warning, which also shows that all 100 arrived.

## Races found by pausing the test

Hundreds of crowded runs showed none of these. A sleep at each step of the test's own thread did at once.

| Test | A pause of | Did this | Mend |
|---|---|---|---|
| `ByReference.ItDoesNotComplete...` | 30 ms, in one run of six | The held put was sent again and completed before its mover was told to linger | It is told first. A pause of 600 ms then passed 12 of 12 |
| `APartialFetch.*` | 3 s | The fetch finished, since each new connection passes 1 MiB before it stalls | The scene is set again if half has been asked for. Our first try watched a counter that gets do not move, and only the pause showed that |
| A drain under load | 100 ms, inside an issuing call | Work was accepted after the drain had succeeded | [The product's](drain-by-a-call.md). That this is what can fail `maintenance_test.py` is by reading: it passed every crowded run |

`SlowLaneRateTimed` passed 54 runs of 54 under TSan at twice the gate's crowd, 30 of them with the longer lane [that used to fail](bugs/k32-longer-lane-test-fails-by-chance.md). It is unchanged.

Under TSan, a process of `cuda_ipc.TheBenchmarkChecksBlocksBetweenProcesses` once died in the sanitizer's own run-time, which tried to map the shadow of 140 TB from address 0x10800. That is a block whose size is a pointer, and the stand-in driver is loaded late and has thread-local data.
So it is, by inference, the misread header that ASan's setting already avoids, and TSan now has that setting too. The test is unchanged.

The history under TSan once said that 256 GiB of queued puts had taken 148 MiB, against a limit of 128. Four runs of the release build had 0.4 to 6 MiB. In the failed run, that process's resident memory had swung between 176 and 463 MiB all along, falling about every five seconds, as when TSan drops its shadow memory.
So under TSan the rule measured the sanitizer. There it now reads the allocator's count, with the same limit. That misses memory which is mapped directly, but the release and ASan runs of the same history still read resident memory.

## A split that failed nothing

`ABusyLinkRecoversFromAPartition` wants its split of 3 s to fail some work. Among a dozen other scenes and a build on four cores it failed none in 5 runs of 50, just after [a new excuse](bugs/few-peers-get-no-excuse-behind-a-full-queue.md) had come in, and in none of 40 without it. So we blamed the excuse, and then the kernel's lock on links, which namespaces hold as they end.

It was neither. The lateness of failures went by batch, and promise 6 does not count time for which the origin is starved. Busy loops in the same session showed nothing, since the scheduler shares cores by session first. Eight in sessions of their own did it at once:

| Build, side by side | Runs in which nothing failed |
|---|---|
| 0.4.0 | 4 of 8 |
| Without the excuse | 5 of 8 |
| With it | 7 of 8 |

The test is unchanged, and needs the four cores that the gate gives it. With the final excuse it held in 110 runs of 110. Its figures now say when the split really began and ended.
The goodput of `FirstContactsAtTwice...` needs its cores too: it fell to 0.4 while they were full.

## Starving them

Those busy loops, four of them beside sixteen copies of a test, show in a minute what hundreds of crowded runs had not.

| Test | Failed | Cause | Mend |
|---|---|---|---|
| `Striping.OneLargePut...` | 34 of 174 | Every lane was up, and one took nearly all 32 MiB. Lanes take work as their threads run, and the others' threads were waiting for a core | Its origin has one I/O thread. Side by side with the old test it failed 1 of 175, which was not traced. The other tests that call `use_lanes` still need work to reach every lane from several threads. An independent model judged it slightly weaker, since no test now spreads one put over several threads |
| `Takeover.APutInDoubt...` | 0 of 169 | | None |
