# Bugs found, and how

## A large put that overran its region was written in part

Each 64 KiB piece was checked against the bounds alone, so the pieces that fitted were written before
the last one was rejected. Bad input must change no memory. Pieces now carry the length of the rest of
their put. Found by `node.Rejected.*/LargePutOneByteTooLong`.

## A cluster key of zeros opened a node to everyone

A node without a key signs its handshakes with zeros. So `config.key = ClusterKey{}`, or a key file of
zeros, passed the rule that listening beyond loopback needs a key, and then admitted any node that had
none. `Node::start` now refuses that key. Found by reading the handshake with an attacker's eye, and
shown by `hostile.KeyOfZeros.IsRefused`.

## An agent could not replace one that had just been killed

A shared region's creator holds a lock on its file, to show that it lives. The lock was taken through
the descriptor that was mapped, so it lasted as long as the mapping, and the kernel may free a large
process's memory after its parent has seen it die. The successor then said "in use". The mapping now
comes from a second descriptor. Found by `tools.Agent.StartsAgainOverWhatAKilledOneLeft` under TSan.

## One slow handshake could fail a peer that was well

The round trip that the timers allow for is the shortest seen. If the only sample had a pause in it,
of either process, it could exceed 2 s, and the deadline passed before the first probe or redial: a
connection that then went silent gave `peer_failed` while a new one would have worked at once. Samples
are now capped at 100 ms. Found by the simulator's deadline checker, in about one seed of 70,000 (37296
at the time; seeds change with the code).

## A fabric that passed only small packets kept the fallback idle

Its lanes lost their work, were redialled, answered a probe and took the work again, so a sound
fallback never carried any, and after 30 s the peer failed. After 2 s without progress the fallback now
carries data too. Found by the simulator's deadline checker (seeds 126474 and 135652).

## A get that failed could leave earlier operations unacknowledged

The flush that covered them was the get's own or a later one, and the floor never passes a failed get.
The error waited for the next probe. Found by the simulator's thrift checker (seed 82869).

## Slow threads made sound lanes lose their work

A lane was taken for silent when the origin's thread was slow to refill a socket that had drained, or
the target's was slow to write an answer. Neither counts against the lane now. Found by the simulator's
thrift checker (seeds 256, 2389 and 816651). With heavy thread delays, 0.4% of runs still reissue
something: a target that is slow to refill its socket cannot know that it has drained.

## A request accepted just as its peer failed completed a second late

Behind a backlog, an issuing call wakes nobody: the lanes, or else the origin's timer, collect its
request. A failure stops the timer, and a peer that refuses connections leaves no lanes. So a request
that was accepted between the last collection and the error's sticking waited for the timer that trims
buffers, and would have waited for ever had that just run. A failure now runs the endpoint's task once
more. Found by reading, and shown by `faults.LastMomentTimed.*` in eight runs of eight.

## Descriptors grew with the machine's load, and did not all come back

In a 14-minute history (seed 7) a long-lived node went from 129.5 descriptors to 142, where the rule
allows 8 more. Comparing the nodes' socket tables during a run showed three causes.

- A few slow milliseconds are enough to dial the fallback, and it was then kept for good. It is now hung
  up after a second without doubt.
- Lanes are tended only while work waits, so rivals and unfinished dials outlived the work. They now go
  when the endpoint has been idle for a second.
- When a hang-up was lost to a fault, the target kept its end for five minutes. Nearly all such sockets
  were on the fallback, where no reply is in flight to provoke a reset. The target now asks after 5 s there.

Covered by `faults.Failover.ABusyEndpoint*`, `AnIdleEndpoint*` and `faults.LostHangUp.*`. A quiet fabric
connection whose hang-up is lost still lasts five minutes: asking sooner would end the silence of idle lanes.
Between two network namespaces, such an endpoint's connections went after 313 s, and its memory after 356 s. That is [an open bug](bugs/lost-hang-up-keeps-memory-for-minutes.md).

## A fabric that passed only handshakes could keep the fallback from being dialled

Each redial's welcome counted as word from the fabric. Where waits had been long, the next one came before
the fabric was doubted, and the peer failed beside a sound fallback. A redial now counts once it has
brought more than its welcome. Found by the simulator's deadline checker (seed 566600).

## Timers that were late now and then put peer_failed off too far

To stop false failures under overload, every timer that was 20 ms late had been taken off the peer's
2 s. On a busy machine that added up: the history check (seed 7, 14 minutes) saw 11 operations fail 2.7 s
after their target was killed, of which the clients' own gaps excused 0.4 s. The first fix capped all such
excuses at 120 ms, and broke the test of a node that is starved throughout. The second lifted the cap
when timers are *usually* that late; under TSan one operation then still took 2,316 ms. So a timer that is
late only now and then excuses nothing. No test was changed.

## Runs of one byte could hold up a revocation

A read of a sealed stream went on until its slices were full or the socket was empty. A member that sent
runs of one byte, 88 on the wire, could stretch one read to over half a million system calls, with the
regions pinned throughout. A read now stops after 64. Found by review;
`lanes.Unsealing.RunsOfOneByteCannotKeepAReadGoing`.

## Where splice was barred, every loan cost a connection

Lending fell back to copying if the pipe or `vmsplice` was refused, but took a refusal of `splice` for the
connection's failure. Found by review; `lanes.Sealer.CopiesWhereLendingIsBarred`.

## A test of release passed without release

`faults.Release.WaitsForAStalledPutWhileALaterOneLands` looked at the earlier put once the release had
completed. Completions come in order whatever the flag says, so with the flag ignored it passed ten times
of ten. It now looks as soon as the release shows at the target.

## A window that shrank could fill without asking for an acknowledgement

A bundle asks for one when half a window has gone out since the last that did. The window follows the
round trip, so it could shrink below what had gone out unasked, and the work then waited for a probe. It
cost time only. Found by the simulator's liveness checker (seed 391494), once in 700,000 seeds.

## Slow nodes could fail a peer that had been back for half a second

The history check saw it twice, once in a soak on an overloaded machine and once under TSan: after an
outage of 1.5 s, one endpoint got `peer_failed` while the others recovered. By our reading, the lane's
patient slot was held by a connection from before the outage, and each rival was replaced after 150 ms,
before a slow node could finish its handshake. The histories do not show connections, so that is not
proved. A rival that has had its challenge now takes the patient slot.

## Running out of memory in a call left the node in a wrong state

The C API turns `bad_alloc` into a status, which says that nothing was issued. Its tests fail each
allocation of a call in turn, and found that to be untrue in three ways:

- A batch that ran out while the queue grew left its first puts in it, and they were applied. A reset
  cleared the error in the same way, without being queued. The room is now reserved first.
- A `connect` that ran out left a task marked as queued, or in the roster, that no thread would ever run.
  The test hung. Any call that woke an I/O thread could have done the same, since the ready queue
  allocated as it went. It now has room for every task from the time that the task is adopted.
- A node that ran out while starting its threads left the caller with every signal blocked.

## Mooncake transfers outlived their registrations

A review found three ways, each now with a test in `mooncake_test.py`:

- A transfer that met `bad_key` was repeated with the newest keys, so it wrote into whatever had been registered at that
  address since ([raw-addresses.md](raw-addresses.md)).
- The same at our own end: a read that a neighbour's failure had interrupted was repeated when its status was taken, into a buffer that
  had been unregistered and registered again meanwhile.
- If Ctrl-C interrupted `unregister_memory`, `free_managed_buffer` then unmapped the buffer under a transfer.

Under a preloaded TSan those tests time out, and that is not a bug. The peer's test code reads memory that a put has filled, on word
that came from another process, where TSan cannot see it. TSan then spends minutes on a race for each eight bytes. With
`ignore_interceptors_accesses=1` it reports nothing, and all pass but the test of fork: TSan allows no new thread after one.

## The metrics server took away the application's handler of SIGPIPE

Each of the HTTP library's threads sets the signal to be ignored, for the whole process and for the programs that it starts.
`MetricsServer::start` now waits for those threads, and puts back what was there.

## The Python test of handoffs passed without the fence

With `fence()` made to do nothing, or `release` dropped, it still passed. Its stalls overlapped and left one lane, as
[the provider's](a-libfabric-provider.md) once did. It now ends with forty blocks that each meet one stall.

## Part of a put that began before its region could land

In a region whose offsets do not start at zero, the first piece of such a put was rejected, but a later one that came
first on another lane lay inside the region. Found by review; `protocol.TargetRejection.NoPieceOfAPutThatBeginsBeforeItsRegionIsWritten`.

## A negative control that could miss

`faults.NegativeControl.WithoutTheFenceTheCheckerReportsTornBlocks` stalled another lane for 20 ms before each block. Blocks
take less than that, so from the third on all three were stalled, and on the fallback alone nothing can overtake. It saw no torn block in
12 runs of 60, and its fenced twin proved as little. Both now have all three lanes back before each stall.

## A preempted thread made a path look short for good

A write was timed when it returned. If the thread then lost its core, the answer was already waiting, and a
path of 2 ms was measured as 7 µs. The shortest round trip is never forgotten, so that endpoint kept the
smallest window and the least patience. Round trips are now timed from before the write. Found in a log of
needless reissues, and shown by `protocol.Path.AThreadThatLosesItsCoreAfterAWriteDoesNotMakeItLookShort`.

## A parked channel's timer was read without the lock

Only a channel's own task had ever written `parked_until`, so its driver read it unlocked. Then closing one lane was made to end
its siblings' wait, from another thread. TSan reported the race in the history check, once in seven runs. The driver now takes a copy
while it has the lock.

## A `peer_failed` among 4,095 peers was UBSan's doing

The test of an agent with too few descriptors failed once under ASan, 2.26 s in, and 90 further runs did not show why. It did not print
the agent's last words. Once it did, a run under `strace` failed in the same way: `pipe2` gave `EMFILE`, and UBSan ended the agent for an
"invalid vptr" in `std::generic_category()`. That check opens a pipe the first time that it meets a type, so the agent died only if
its first broken connection came in one of the moments when it had no descriptor. The peers were right to fail.

The suite is now `tools.Closing/TooFewDescriptors`, which puts it with the others that are spared the check, and the agent must exit cleanly.
They now suppress the report, where they used to go on after it: printing one can hold an I/O thread while a symbolizer starts.

## A refusal could lose the address of whoever was refused

The address was asked of the socket after the verdict had been sent. A dialler with the wrong key resets as soon as it reads that, and the
log then said "someone now gone": 89 times in some 2,800 on two busy cores, and none since. It is now noted when the connection is accepted.
Found by `tools.Ping.NamesAWrongKeyAndSoDoesTheAgentsLog` under load.

## A lane's change could be seen before it had reached the log

A log that was closed once a snapshot had counted the change, or another watch had shown it, lacked its last line. One lock now covers the
counts and every watch. Found under load by `operations.BothEnds.APortThatFailsToward511PeersTakesSixLines`, and by Python's
`test_a_lane_that_dies_is_reported_and_logged`.

## A test waited for a stalled lane to be given work

`prior_art.Recovery.WholeOriginalsThatArriveAfterTheirRetriesDoNotUndoNewerData` sent blocks until the stalled lane took part of one. On a busy
machine the other lanes often take a whole block, and in 3 runs of 240 a probe found the stalled lane out meanwhile. It was then rightly
given nothing. Each attempt now begins with a lane that works.

## A lane that was never used never gave its buffers back

Only a turn that moved work set a connection's timer for trimming, but any turn makes buffers. So each inbound lane that had
only been greeted kept 1.9 KiB for good. Found by [a census of the heap](what-an-idle-peer-costs.md), and shown by
`node.Memory.AnIdlePeerKeepsNoBufferOnAnyLane`.

## A test expected a target to tell a lost lane from a hang-up

`operations.BothEnds.ATargetSeesALaneGoDownWhenItsPeerGoesOnWithoutIt` killed lane 1 as soon as it was up. In 4 busy runs of 4,800 no other
was up yet, so the origin began a new era, as it does after hanging up, and the target rightly logged `closed`. Lane 0 now comes up first.

## A flood's errors came 800 ms after the restart

Submissions were taken in one page a turn, so 60,000 adds needed 59 turns, and on a busy node each is a wait of 10 ms. The peer's restart was known at once, but
the step was not over until its last page had been taken in and failed. The history check caught it in CI, on the one such flood that a kill happened to hit. A log of
the pages showed floods of 600 ms in every run that we had passed. A turn now takes up to sixteen, and a failed flood is urgent: `node.AFailedFlood.*`.

Sixteen pages, regardless, were a turn of 70 ms under TSan. So unless it has failed, the turn ends after a millisecond.

## A peer was given up 430 ms after its lanes were back

Once in twelve history runs under TSan, six at a time. The record does not say where the time went, but we found two ways to lose it. A new connection began with half a
mebibyte of reissues, so its first answer waited for the bulk line at both ends; it now sends a probe first. And the timer, being urgent, could overtake the task that
would have read the answer; it now looks at the sockets before it gives up. In eighteen more such runs, the most that was used of the 350 ms allowed was 115.

## A hub that had been paused never recovered

See [shares that shrink](shares-that-shrink.md).

## The relay could not keep up with its own connections

It started five threads for each. Under ASan, on a virtual machine whose host was short of cores, that took so long that rivals piled up and the nodes gave each other up: ten of
fifteen tests failed. With threads that are made beforehand and used again, none of fifteen did, run in turn with those.

## The history check could not see a crowded host

It excuses the time for which the kernel keeps a thread off a core. For half an hour the *host* withheld nearly half of what our virtual cores asked for, and under TSan every timing
rule broke, with probes of five seconds and calls of 300 ms, of which 9% was excused. No rule about memory did. An earlier build failed in the same way. The clients now read the kernel's count of stolen time too.

Our first version excused that time, 96% of a run, and said "kept". An independent check showed that a forged failure then went unnoticed. So a promise is now kept only
as before, without that excuse. If its violations all lie in stolen time it is *not judged*, and the test is skipped.

## A "go" put off the failure of an origin that was cut off

Found by the history check on congested links. An origin that could hear its target but not reach it took the unasked "go" for an answer, and failed up to two seconds late, against promise 6.
A target now volunteers news only to an origin that it has heard in the last 200 ms.

## A pause was taken for a lane's rate

A lane that was behind in the last report of one train was still so at the first report of the next, a second later, and was believed to deliver almost nothing. A unit test had been passing by luck, until another change moved its timing.

## A failed get made sound lanes look late

Found by the history check on congested links. What followed a rejected get was never settled, so the lanes that had asked for it seemed to owe it for ever. None
would take over the earlier gets from a lane of 10 Mbit/s, and the error waited 3 s for those. [The entry](gets-behind-queues.md) has the rest.

## A get's twin was copied while a put landed

Found by TSan, once the plain history had more threads. Gets are copied with no lock held. If one had been sent twice and the first reply had come, the put that was fenced behind it could land during the second copy.
That reply was always dropped, so no answer was wrong, but it was a data race. Now the put waits for the copy, and no copy begins once it has come. The first version of this left a connection unread if all the gets that held it up were dropped; a review found that.

## Four faults of the history check itself

Each was checked by a second reader. None changed a seed or a load.

- It called a convoy off after 600 ms, by when a slow client had not started it, and then failed because no hold had been ended. It now waits to see the holds.
- It took a `reset()` for a hit though the train had just run out, and failed because nothing was cancelled. Such a strike is dealt again.
- A pulled cable left only 0.7 s in which snapshots were judged. It now stays out for 3 s, not 2.
- Under TSan a node with one thread takes up to 0.96 s over a block with no fault at all, so it could not also move one to the fallback in a second; nor could it at older commits.
  [It now runs twice](../docs/internals/testing.md#what-the-sanitizers-are-not-asked). The system is not blameless: such a node takes a silent fabric for a congested one, waits 375 ms to hedge, and narrows its window to 256 KiB. ([Since cured](overdue-endpoints-go-first.md), and it runs once.)

## A test of holds assumed that they never lift

It failed unless five small operations all passed within one hold. Once they took 347 ms, and the train had been let go for a moment meanwhile, as the rules of turns allow. It now goes on until five do.

## A node with one thread opened an extra stream

Found by the wide history under TSan. A thread with little to do counted as one to spare, even if it was the node's only one.

## A late hello made damage of a buffer that had gone back

Found with lent pages on shaped links, under pauses and kills. A hello that left before its origin gave up, and arrived after the changed pages, was taken
for proof that the origin was still waiting. Nothing wrong landed, but `damaged` was logged and alerted on. [The entry](certain-damage.md) has the rest.

## A planted bug was looked for under the wrong promise

`sent-ahead-of-get` lets a write leave before an earlier get has its reply. Since the cure for a get's twin, the target drops a get once it has seen what is fenced behind it. So the bug
no longer returns newer bytes: the get is never answered. The simulator said so in 80 seeds of 3,000, but not under `order`, the only checker that was asked. It is now expected
under `failover`. `get-reads-later-write` takes the target's guard away too, and shows that `order` still sees the wrong bytes.

## `peer_failed` came after four seconds, or from a living peer

Three faults, found by an independent history check, by a review, and by tracing one run that nobody had explained. A target that heard nothing still sent news, which the origin took for an answer. A held
endpoint whose answers were slow never stopped its 30 s. And on a long path no new connection lived long enough to replace a stuck one. [The entry](what-counts-as-an-answer.md) has the rest.

## A saturated node was slow to leave a silent fabric, and failed living peers after an outage

Found by a history that was written for it. Paying for hedges was blamed, and was the smaller part: each step of a failover, and of a handshake, waited for all the node's other work. [The entry](overdue-endpoints-go-first.md) has the rest.

## Seventeen connections, where sixteen are the most

Found by the wide history, once streams could be forced open. While a lane was silent its share of the sixteen went to the others, though it still had its own connection.

## Not explained: a cold endpoint failed under TSan

Once, with TSan on a machine that was several times oversubscribed, a new endpoint on congested links got no answer for two seconds from a node with one I/O thread, whose other endpoints were being served.
Gaps in scheduling excused 1,569 of the 1,650 ms that the check asks for. It has not been seen on a machine that ran only the tests.
