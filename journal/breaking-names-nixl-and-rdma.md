# Trying to break names, NIXL, RDMA and wide trains

The [earlier](breaking-identity-and-transfers.md) [checks](breaking-the-handoff.md) had left these out. A model that wrote none of them used them as the manual says, on real processes with a cluster key, and judged by memory.
Verdicts on tests are model-labelled. Most runs had three cores of a busy machine, so they say little about time.

**No run lost data or gave a wrong answer.** Two faults of the dialer failed living peers.

## What ran

| Subject | Faults | Checked | Amount |
|---|---|---|---|
| Names, in an etcd of three members | One, two or all members killed or stopped; all emptied; holders killed, paused and cut off; rival claims | No `connect` that began after a claim reaches an earlier holder. One that answers keeps its name | 4 runs of 2 minutes: 108 takeovers, 7,188 attempts to connect |
| `stile.nixl`, on the host and the stand-in GPU; the plugin, under NIXL itself | Lanes reset, cut and lossy; pauses either side of the deadline; restarts, standbys, deregistering, releasing, key rotation with one end encrypting | Each word names its sender, target, write and place. Notifications come once, whole, after their bytes. Each error has a cause | 7 runs, 52,000 transfers |
| NIXL transfers into the same bytes | The same of lanes, and pauses; an eighth are released | Memory is as if they had run one by one | 8,468 transfers. The code from before that promise fails at once |
| Blocks and sliced pages under grants, on the stand-in GPU, encrypted | Cancelling, revoking, rotation, pauses, cuts, restarts | The earlier soak's rules | 24,000 blocks and transfers. With only lane faults and rotation, no peer failed |
| Fenced trains over Soft-RoCE, one of two encrypted | Cables pulled; packets delayed, lost, corrupted, doubled or reordered at random; pauses; either end killed | No word is behind the counter or two ahead. Queue pairs go with their peer | 1,618 blocks, 19 faults, 3 deaths |
| Fenced trains of scattered, unaligned pages, read back by gets | Lanes and single streams reset, cut and muted; pauses | The same, and each word's place | Signed, encrypted and lent, up to four streams a lane |
| The table of neighbours, in the guest's own kernel | 80 neighbours, where 32 fit | The warning comes, with the right counts | Once |

The soaks of trains, grants, NIXL and names, and the scenes of restarts and standbys, ran again once [the early wakeup](awake-at-the-fence.md), [the fewer turns of the lock](turns-of-the-lock.md) and the cheaper cold train were in.
So did an outside history check, of a wide train and of gets, on eight cores: 99 GiB under 248 faults broke no rule. An earlier run of its mixed load had eight bystanders wait over its 0.75 s, as with 0.2.2. On three full cores it broke more rules of time, and none of data.
The watcher of trains raised one false alarm, since an unaligned page may tear a word between two neighbouring blocks. It now compares single bytes.

**Failover of a wide train.** One of three lanes is cut ten times, on eight cores. These are the ten longest waits between two blocks, as Python saw them.

| Streams a lane | Fault | Waits, in ms |
|---|---|---|
| 1 | Cuts | 9 to 24 |
| 3 | Cuts | 15 to 29; 15 to 99; 17 to 53 |
| 3 | None | 9 to 52; 8 to 22 |

Eighteen threads on eight cores make too much noise to show whether it is as quick as a narrow one. No cut cost a timeout of TCP's.

## What was found

| Finding | Now |
|---|---|
| Behind a relay, one of four endpoints got `peer_failed` 0.32 s after every lane was back | Fixed; see below |
| A new rule dialled peers that refuse less often. Among 300 such, living ones that refused for 1.3 to 1.9 s were failed in 9 outages of 48, and in none of 24 before it | The rule was taken out, and none of 24 failed |
| The simulator's seed 543412 failed | The checker was wrong; see below |
| After a restart without the first port, the manual's steps (reset, `resolve`) both give `peer_failed`. A reset with a new handle works | The manual says what to do. Work that names no process is not given to whoever has some later ports |
| `rdma link delete` of a Soft-RoCE device did not return in four minutes while a node had it open | Left. Whether the lane uses a device that returns was therefore not seen |

**The relay.** An outside history check had once seen a relayed endpoint fail 0.8 s after its sibling recovered, and nobody knew why. A relay takes a dial at once, and may then lose it.
If the target spoke on a sibling's dial of about the same moment, the lost one was taken to be waiting in the target's backlog, and its endpoint dialled no lane for 300 ms.
Now it waits for twice as long as the sibling's dial had. `OneOfACrowd.TakesNoDialThatWasAnsweredAtOnce…` fails without that. This has the old failure's shape, but its record is gone, so it is not proved to be the same. Its seed now shows no such failure.

A wrong guess: the first relay, with threads for each connection, showed 11 failures in 56 outages, and still many after the fix. It was itself too slow. With one thread, the fault showed in one outage of 96, and then in none of 96.
Before and after, one more outage failed endpoints: handshakes had passed throughout, and the rest returned only 110 ms before the deadline. A connection that has been welcomed is presumably still being given its time then. That is left.

**Seed 543412.** A stalled connection delivered the end of its welcome and a whole report in one read, 60 ms after they were written. The origin counted the report as an answer, as its rules say, and failed at 2,064 ms.
The checker ignored any read that began before the welcome, so its verdict hung on where TCP had cut the stream. It now counts a whole report there, as of when it was written; a welcome or part of a frame still counts for nothing.
The seven planted bugs that were tried on it, `welcome-is-an-answer` and `old-bytes-are-an-answer` among them, are still caught. A second reader approved the change.

## Is identity done?

| Claim | Evidence |
|---|---|
| [The 15 scenes](../docs/internals/testing.md#scenes-that-must-lose-no-data) lose no data | All pass. So do the earlier checks' scenes of identity and names, but for those that their entries leave open, which cost time or a reset |
| A restart, a new pod and a standby need no special step | A reset and fresh handles do, with clocks months apart too |
| The simulator has takeovers and expiry | It catches all 13 planted bugs of those weathers |
| The manual lists no wrong answer that a design could remove | What it lists: typed text, a lost process's address, a copy that was under way, etcd's loss of data, a hung GPU's copy, a raw address that is registered again, and faults of vLLM and Open MPI |
| The old reproducers hold | The 26 of wrong answers do, and those of crashes and other promises that held for 0.2.2. Those of the two seconds were not run. So do the eleven with a client of their own, once that offers UMAC and has 24-byte seals |

Two of those eleven need a word. The liar's put named another process, so it now names none, and the reproducer checks that the liar did flood. And the member that delays revocation meets only one I/O thread, where it hopes for 192.

## Were the changed tests as strict?

Every test name of 0.2.2 that is gone was listed, and set against [the earlier readings](are-the-replaced-tests-as-strict.md), which go by families. These were not named there, or came later.

| Change | Verdict |
|---|---|
| `test_what_is_known_of_a_peer_that_goes_unused_is_let_go` | **It had become empty:** it allowed 12 endpoints, and 11 peers had 11. An endpoint again goes with its name, and the test allows four |
| `StalledStreams.*`, which had become looser | As strict: they run on the old rig as well as the new |
| `ReplacedWhilePaused…NeverTakesTheNameBack`, `ANodeHasANameHoweverManyLanesItHas`, the sender with no descriptor for etcd | They follow new rules, with the same scenes |
| `…no_transfer_waits_for_it`; threads that share requests to etcd | Stricter |
| `Vrfs.*`, `OlderOriginsThatNeverRest…`, engines that tell no times | They went with what they tested |
| The NIXL history's rule for lone notifications | Stricter: a line in the log no longer excuses a loss |
| The transfer history's client looks at its transfers during a flood | No limit changed, and it sends as many |
| `RunningOutOfMemory.*`, in three parts | Each allocation still fails once |
| `SlowLaneRateTimed.*`, `SlowRepliesRateTimed.*` | The same bounds, less an excuse under TSan. They are now given four cores |
| `Takeover`'s wait for a probe; a log that is read without truncating it | The same assertions |
| Two known issues of a saturated node, which went | The test that took their place has 16 endpoints, where they had 2,000. So they were run once more, and both held |
| `AFailedInjectStops…`, whose target is now paused at first | The same assertions. The pause makes certain the order that it assumed |
| The history's mode for RDMA; helpers and fields that were renamed; planted bugs whose lines moved | Nothing changes for the tests that existed |
