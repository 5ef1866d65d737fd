# Batches longer than the queue

**Problem.** Engines move a cache as one list of pages, 120,000 of them and growing. A batch of more than `queue_depth` (131,072) was
`invalid_argument`: "split it". A caller who splits it loses what a batch is for, since the second half can be refused after the first has gone.
Gets had no batch at all. Python issued them one by one, each with a completion, and kept its own count of the queue's room.

**Options.** Only the last was built.

| | |
|---|---|
| A larger default | Moves the limit, and multiplies what any flood to a stalled peer can hold |
| Keep the caller's array, and read it as room appears | The least memory. But the array is promised to be free on return |
| Accept it when the queue is empty | Another thread's small work can keep it out for ever, and the add that announces it gets `try_again` |
| Accept any batch while the queue is not yet full | The add behind it is refused all the same, and short batches behave differently than they did |
| **One such batch waits beside the queue, and takes none of its room** | Only calls that used to be errors change. Memory is bounded by the depth and one array that the caller already had |

So `put(pages); fence(); add()` works for 200,000 pages as for two. A second long batch gets `try_again` until the first has completed, so two in
a row do not overlap. Raise `queue_depth` if that matters, as the Mooncake engine does. A stalled batch is tested to take under 256 bytes a page.

**Nothing blocks.** A batch used to be written into the submission queue under its lock, which I/O threads take too, and was then ingested in one
turn. With no limit on its length neither would do. One of more than 1,024 is now written into pages without the lock, and linked in at one go. The endpoint's task
takes it a page at a time, as it takes a flood.

**What that would have broken.** The first page can now be rejected while later ones are still in the submission queue. Those are answered without being
queued, by code that gave them the endpoint's standing error, so the batch would say `cancelled` where it should say `out_of_bounds`. It now
carries the batch's first error along. `LongBatch.FailsWithTheErrorOfItsOneBadPageWhereverThatIs` fails without that.
