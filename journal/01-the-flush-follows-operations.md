# The flush follows operations, not lanes

**Problem.** The requirements ask for a flush of "only the lanes that carried earlier work" that "reconciles
with the new topology" when a lane is replaced. UCX does that with a mask of lanes and a counter that it
patches in mid-flush, and most of the failure-path bugs in our survey of it are in that patching.

**Options.**

1. *A mask and a generation*, as in the UCX proposal. A flush request goes down each lane in the mask; a
   replacement marks the mask dirty and widens it. One request and one answer for each lane and fence.
2. *A count of unacknowledged operations for each epoch.* Independent of lanes, but it needs a record for
   each epoch, and a storm of fences makes 30,000 of them.
3. *A floor.* Operations are numbered, an epoch is named by its first number, and its flush is over when
   the lowest unsettled number has reached that.

**Chosen: 3.** It was decided on paper; the other two were not built. A fence is one assignment, empty
epochs collapse by themselves, and no code runs "in mid-flush" because there is no flush object. A lost
lane's operations go into a set of orphans, and nothing else is told.

Two things followed from it:

- **One acknowledgement for a flush, not one for each lane.** The flag on a bundle does not mean "answer
  on this lane" but "answer when the floor has passed me". Whichever lane finishes last answers.
- **Completions in order.** With a floor they cost nothing, and they let one tag speak for all the
  untagged puts before it, on errors too. The price is that an unfenced operation's completion can wait
  behind an earlier one on a stalled lane.

**Smaller choices made at the same time.**

- *Ranges, not a bitmap,* for what is applied above the floor. Lanes carry runs of consecutive numbers, so
  there are as many ranges as bundles out of order: a handful. The same class serves for orphans.
- *Fetch results go to every lane that acknowledges.* The first sketch had the origin ask again for missing
  results, with its own timer. But a held add is applied by whichever lane finishes last, so the origin
  cannot know which lane its result is on. Giving each connection a cursor into one log makes every ack
  complete by itself, for at most 16 bytes a lane and fetch.
- *A twin waits instead of racing.* Two copies of a put write the same bytes, so both could write at once,
  with "applied" put off until both had left their system calls. That needs a third state between missing
  and applied. Making the second copy wait for the first's system call needs none.
- *Gets are copied* at both ends. A reply that goes straight from the region to the socket cannot be
  finished after a revocation, and one that goes straight into the caller's buffer needs all the twin
  rules a second time. Gets are not the main job.
- *No goodbye.* An idle origin without connections begins a new era, so the target may forget it at will.
