# What the tests on shaped links found

*Partly overtaken: turns and their tests went with the change to [one rule for a late lane](one-rule-for-a-late-lane.md).*

[tests/pushback](../tests/pushback) runs real nodes behind links that the kernel holds to a rate. It counts blocks and
bytes. The figures are from a machine that was busy with builds, which turned out to matter.

## The old protocol
Eight trains of 32 MiB through one link of 300 Mbit/s: 1.5-4% reissued and 6-19 lanes replaced, in all but one run.
A lane of 40 Mbit/s beside two of 500 got 12% of the bytes, where its part is 4%. We expected every bad lane to fail the
test of shares. Most did not: beside lanes with no limit, the old rules took one at 1 Mbit/s, or a lossy one, for silent.

## The new one, as first written

| Seen | Cause | Now |
|---|---|---|
| Eleven trains out of one origin at 100 Mbit/s: soon none was held, for good | A train counted as moving when its work was settled. With all of them going, that took longer than a lapse, so all seemed stalled | Bytes that a report shows to have arrived count |
| The oldest train of 32 MiB ended last but a few | With headers it was just over a turn, and went to the back with its last bytes | One that is nearly over gets half a turn more |
| 1-6 lanes replaced in most runs of 16 senders | We suspected redials. Mostly it was lending, which a busy machine turns on: a hedge settled a half-written frame, and its filler broke the seal. The rest were redials just after a hold, when congestion had been forgotten | Nothing is lent until the pace is known, and a hold counts as congestion: 2 runs in 30 replaced any, and then none in 30 |
| Over 1% reissued in 3 runs of 30 with 5 ms of buffer | Cold nodes hedged their first window for free, onto lanes that were late too | Such a hedge needs savings: 0.85% at worst in 30 runs |
| Under TSan a lane with 5% loss was `slow`, `up` and `slow` again, so no alert would fire | Between losses its estimate was as good as any. Making poor blocks count eightfold did not cure it | Only carrying half an even share clears the name |
| Under TSan a sound lane of three at 500 Mbit/s was called `slow` in 2 runs of 24 | Its estimate was true, and those of its siblings were inflated by trials | It must also have carried under a quarter of an even share: none in 48 |

## Where the tests were wrong
- They first had five or eight trains, and a node may serve eight at once while it tries for more. Now 11 and 16.
- They demanded that no train be passed by one that began six places later. But the one with less left goes first, and a
  train gets 2-9 MB across before it is held, by luck. They now bound the reversed pairs, which youngest-first fails (0.6 against 0.3),
  and the mean end, which even sharing fails (0.70-0.88 against 0.69; turns give 0.58-0.64).
- A lane stayed silent when its rate was lowered in place. We take it that `tbf` was stuck on a packet larger than its new
  burst; with a new queue for each rate it has not come back.
- They wanted a rate for a sound lane. One that has never fallen behind has none.
