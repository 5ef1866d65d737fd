# NIXL: order between transfers, and lost notifications

## A READ that lands over a later one

vLLM 0.10.2 frees an aborted request's blocks while their `READ` runs, and may give them to the next `READ`. NIXL promises no order, but Stile makes the race likely:
a short transfer passes a long one by design, and a stalled peer's lands up to ten seconds late. Three new tests in nixl_faults_test.py each found the older bytes in the page, at the first try.

| Option | |
|---|---|
| Run a peer's transfers in order | Short ones would wait for long ones, and it does nothing for two peers |
| Cancel the earlier one | Its caller may be waiting for it, and its notification frees the prefill's blocks |
| A table of each page's last writer | A cache miss for every page at every post, and descriptors need not be on one grid |
| **Compare destinations at each post, and let the later one wait** | Exact, and nothing to undo when a transfer ends |

The comparison is cheap because an engine takes the same blocks in every layer: `Footprint` keeps one list of indices for them all, and compares it once.
These are µs of CPU time in `transfer()`, over three alternating runs, with 64 layers and blocks drawn at random. Preparing the request took 440 to 7,000 µs, up to 15% more than before by the median.

| Running already | Pages of each | Before | After |
|---|---|---|---|
| None | 8,192 | 370-457 | 389-417 |
| 11 | 8,192 | 8-12 | 48-54 |
| 99 | 8,192 | 8-26 | 278-338 |
| 6 | 120,000 | 42-64 | 390-420 |

So it is not free, but 8,192 pages of 32 KiB take 50 ms to move. The first version searched one list for each page of the other, and took 900 µs in the last row. A merge with no branch halved that.
With a dead peer, a chain of waiters would have failed one deadline after another, so a waiter counts the silence that it has waited through.

What the model itself writes into those blocks can still be overwritten. No transport hears of the abort, so [that is mended in vLLM's scheduler](blocks-of-an-aborted-request.md).

## `send_notif`

It failed after the transfers' ten seconds, only the log said so, and later ones then arrived after the gap. NIXL's UCX backend logs such a failure too, but its endpoint stays failed, so the next call returns the error.

Now a lone notification has ten minutes, and its loss is given once, by the next `send_notif` for that process or by `close()`. Those queued behind it are lost with it.
Outages of 90 and 420 s were tried, with connections reset and with only the answers dropped: each notification arrived once.

- Not for ever, since a dead peer that nobody removes takes 1.4% of a core to dial.
- Not raised by `get_new_notifs` or by a transfer: vLLM would end for a peer that it no longer uses.
- Not sticky, since the peer may be alive.
- A transfer's long notification shares the queue, and must still fail by its own deadline. So the two kinds never travel together.

## Four late ends in the history

Seed 2 broke `every_transfer_ends_in_time` four times, by 10 to 72 ms beyond its 500. The first guess was the messenger's queue. The record showed otherwise.
The client has one thread, which was issuing a flood of 5,000 for half a second, and looked at no transfer meanwhile. In the next 5 ms it recorded eighteen ends, aged 4.09 to 4.51 s, where the ten before had taken at most 4.09.
Taking a flood is as slow. The client now looks after every 250 of either. No limit changed.
Seed 2 then ran three times, on two cores of a busy machine. Two runs could not be judged for time: 21 and 5 transfers ended late, each while its client waited for a core. The first of those looked only while sending.
The third, with less load, kept all 14 rules and caught every forgery.

Two rules became stricter, and were read by someone who had not written them.

| Before | Now |
|---|---|
| `a_lone_notification_arrives_or_is_logged` | `a_lone_notification_is_lost_only_with_its_process`: a line in the log excuses nothing, and none may arrive after a gap |
| Any `send_notif` excused a cancelled transfer's early `peer_failed`, until two later ones had been taken. For a deaf receiver that was seconds | Only one that was sent in an outage of the driver's making, and only until that ends. Two forgeries check it |

`test_a_silent_peer_fails_work_at_the_deadline_and_is_not_barred` waited for a loss to be logged. It now asserts that the notification arrives.
`test_a_successor_with_the_same_name…` polled pytest's capture, which truncates what it has read, and so missed its line in 3 runs of 30. It now reads without truncating.
