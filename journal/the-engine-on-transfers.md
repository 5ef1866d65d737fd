# The Mooncake engine on transfers

**Problem.** The engine had its own thread, three endpoints for each peer, and its own resets and repeats: 720 lines that did what `Transfers` does, and worse.
One revoked buffer made every neighbour go again, one at a time, and a short write waited behind a long one. But it needed five things that `Transfers` lacked.

| Need | Chosen | Instead of |
|---|---|---|
| A ticket for each write, and a new one when it is overtaken | An option of a push. It goes on from the first refused batch | A loop in the binding, which would need a thread again, since nobody may be waiting |
| The ticket in the opening round trip | A pull brings it, and the push names that pull | A third round trip |
| Questions that pass stalled data | `urgent`: a second endpoint, only while the first is busy | The feeder's own order, which cannot pass what has been sent; or always two endpoints, which doubles the connections |
| Ctrl-C gives the buffer back at once | `abandon()`, by a reset. Neighbours resend only what was in flight | `cancel()`, which waits two seconds for a silent peer |
| A dropped engine shuts out its failed writes | `quiesce()` | Tickets alone, which protect later writes but not the peer's own use of the bytes |

An endpoint no longer follows a renumbered peer. The new address gets a new endpoint, which is another writer to the tickets, so the old one's late bytes lose.
Nor does it check the claim in etcd: it is pinned to the incarnation that the claimant proved.

**A lone transfer's wake-ups.** A completion woke the dispatcher's thread, which woke the caller. Now whoever waits for the only transfer points the queue's doorbell at itself
and handles the completions. With more transfers the thread keeps the job, so that none depends on another's caller being scheduled.
With 32 pages of 64 KiB, one request at a time, on eight quiet cores, in three alternating runs:

| | By the thread | By the waiter |
|---|---|---|
| `push` over `put_pages` | 0.91, 0.95, 0.92 | 1.06, 1.02, 1.04 |
| `pull` over `get_pages` | 0.99, 1.03, 1.01 | 1.18, 1.19, 1.03 |
| A Mooncake write of 256 bytes after a rest, in µs, on 32 cores | 448, 456, 485 | 390, 401, 408 |

So the 0.84 that a lone pull had shown was mostly the busy machine. Gets flip between 1.7 and 2.1 GB/s from run to run, which is what gives 1.18.

**Memory for a list.** `Pages` takes 64 bytes a page, so 120,000 slices were 15 MB of fresh pages for each call, and the kernel's zeroing was the largest item of the profile, at 11%.
Runs of equal pages of one buffer now take 8 bytes each.

## Tests that were changed

| Test | Change |
|---|---|
| `test_a_write_that_is_overtaken_again_and_again_holds_up_nobody_and_loses_no_byte` | Replaced, under the same name. It stalled every connection after 30,000 bytes, and waited for the first page to be rewritten. That needed one refused piece to stop the whole endpoint, which is what failed the neighbours. Now a refusal is heard when its batch is answered, which that stall never allows. So a relay lets the write drip instead, while another sender overwrites all of it three times. It asserts the same, and also that the write is still under way when the bystander writes. It runs twice: once with the sender's lanes killed after each overwrite, as the old one did |
| `test_a_pointer_to_what_is_not_writable_host_memory_is_refused` | `location="cuda:0"` no longer refuses by itself: the address decides |
| `test_threads_succeed_while_lanes_die…`, `test_what_is_known_of_a_peer_that_goes_unused_is_let_go` | Inner names only. But endpoints now go after a minute idle, as `LapsesAfterAMinuteUnlessAWriteIsInDoubt` checks, and not with their name: the second's bound holds because a peer has one in place of three. [Since restored](breaking-names-nixl-and-rdma.md#were-the-changed-tests-as-strict) |
