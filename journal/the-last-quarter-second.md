# The last quarter second of promise 6

`history.EveryPromiseHoldsOnASaturatedNode` failed by chance, with a wait of 2,293 ms where 2,250 are allowed. This is where the time went.

## How it was measured

The history was dealt only total outages of 3 s, one after another with the usual flaps between, and a temporary trace printed each endpoint's signs and verdicts. Two runs shared eight cores, so the saturated thread had about 70% of one.
The release runs had batches of 4,500 puts. Each outage ends some 150 endpoints, and the table has the longest wait of each outage.

| Build | Stile | The history's client | Outages | Median, ms | Longest three |
|---|---|---|---|---|---|
| Release | Before | Before | 57 | 2,119 | 2,884; 2,947; 2,955 |
| Release | Only the wait for the thread counted, and old news dropped | Before | 74 | 2,118 | 2,221; 2,834; 2,910 |
| Release | After | Before, with a last look | 37 | 2,123 | 2,164; 2,194; 2,205 |
| Release | Before | After | 37 | 2,112 | 2,128; 2,132; 2,135 |
| Release | After | After | 37 | 2,110 | 2,130; 2,131; 2,145 |
| ASan | Before | Before | 25 | 2,109 | 2,138; 2,156; 2,217 |
| ASan | After | After | 25 | 2,105 | 2,128; 2,160; 2,161 |

The fourth row shows that most of the tail was the client's doing. The second has two traced waits that were not: no endpoint read anything in them. So that cause is rare, and 37 outages need not show it.

## The causes

| Cause | What it added | Now |
|---|---|---|
| [The client did not see sockets above 1,023](bugs/history-missed-half-the-sockets.md), so it missed answers that TCP had repeated after a blip | 60 to 125 ms in the traces; more with each further timeout | It sees them |
| [The peer's retransmissions passed for deliveries](bugs/one-way-outage-passes-for-a-deep-queue.md) | Up to the whole outage | Fixed |
| [The wait to be taken in](bugs/wait-for-a-busy-thread-put-off-the-verdict.md) | Up to 88 ms | It counts |
| The first question after a sibling's sign | Up to 100 ms; 77 was seen | By design |
| The last answers | 100 ms | By design |
| From the verdict to the completion | Up to 11 ms, in the longest waits | Unchanged |

So the design's own worst case is 2,200 ms and the verdict's way to the caller. It takes an outage that begins just after a sign, for an endpoint that was already waiting.

## Wrong guesses, and what was dropped

- **The saturated thread** was the first suspect, and is the smallest cause. It has nothing to do from about 100 ms into a total outage.
- **That a socket was read and closed between two looks.** A last look at each `close()` caught 86 such reads in 37 outages' time, and none in an outage. It was dropped.
- **To give old bytes no 200 ms for their way back,** since the watch has an allowance of its own. It would have cured two traced waits of six, and makes verdicts sooner behind the queues where living peers are nearest to failing. It is kept as [a patch](variants/old-news-puts-nothing-off.patch), which ran only in the second row.
- **To date progress by when it was written** would have cured the others without touching the client. But the simulator and `Silence.IsEndedByProgressHoweverLateThatIs` require two seconds after any progress.
- **To ask sooner after a sign, or wait less for the last answers,** was not tried. The first doubles the questions to a slow peer, and the second weakens the promise.
