# Transfers that fail alone

An engine has many requests in flight to one peer. On a shared endpoint, cancelling one failed the six
behind it, a long one held up every short one, and nothing said which request had arrived. The Mooncake
binding worked around the first with three endpoints for each peer, and by sending the victims of
another's refusal again, one at a time.

## Who shares an endpoint

| Option | Judgement |
|---|---|
| An endpoint for each transfer | Independent for free, but each costs three key exchanges, and they compete as separate TCP flows. Not built |
| A plain shared endpoint, as Mooncake's | Each refusal costs a reset and a resend of the bystanders, and leaves their notifications in doubt. Not built: soft refusals were ready in time |
| **One endpoint with soft refusals for each peer process** | A refusal is the outcome of its batch alone. An error that sticks is then the peer's, and rightly everyone's |

The endpoint is for a process, not for an address. Work for another process fails an endpoint that is
bound, so one stale handle would otherwise have failed every transfer to the restarted peer.

## Who goes next

What an endpoint has been given can be neither passed nor cancelled, so transfers are fed in batches
of 1 MiB, or 1,024 operations. Round robin would finish a hundred equal requests all at the end, and give a short one a hundredth
of the link. Shortest first would starve a long one. So turns alternate, by weight, between the shortest and
the oldest. A fixed window of 8 MiB is 0.7 s of waiting at 100 Mbit/s, and too little for a long path,
so the window follows the delay. These were reasoned and unit-tested, not measured on a shaped link.

## The notification

It could ride with the last batch, as `put_then_call` allows, and save a round trip. But if that batch's
answer is lost, the peer may have been told, and have reused the pages, when we come to resend them. And a
transfer of several batches must wait for the earlier ones anyway. So it is sent when the last page is
confirmed, and no page is ever sent after it. (That of a short push [now rides](sizes-nobody-tuned-to.md) after all.)

A reset clears what a session knows of its calls, so a notification in doubt could neither be repeated
nor be given up by a transfer that is to ride out the outage. Options:

- Fail such a transfer. But an outage under load nearly always catches some notification in flight.
- Ask how many were delivered. That is ambiguous once a full receiver has refused some in between.
- **Number them, and have the receiver remember** the last 256 of each sender. It keeps 16,384 senders,
  and one cutoff for those that it has evicted, so that it can say "I no longer know" and never guesses.

## The deadline

It is silence that is tolerated, not a limit on the whole transfer: otherwise the default would fail any
transfer that takes two seconds. Counting failed resets would round it up to a multiple of two seconds,
and a plain timer would count the sender's own pauses. So after the endpoint's verdict, silence is
added up in ticks of 20 ms, each worth at most 100 ms. Nothing is resent until a reset has been answered
by the same process, which is what shuts out the old copies.

## Wrong turns

- The work done under the lock was first bounded at eight batches. Sixty-four small transfers could then
  complete and eight replace them. It is bounded by weight now.
- Python's buffers could have been held in C++, as an endpoint's are, but 120,000 of them are then let go in
  one call with the interpreter's lock. They are in a Python list, which is emptied 1,024 at a time.
  For 120,000 pages of 256 bytes, no step of a push by index takes 1 ms of CPU, where `put_pages` has one of
  6 ms. As 120,000 separate buffers, the longest step with the lock took 4.9 ms, on a loaded machine.

## Rate

The target is 0.9 of `put_pages` and `get_pages`. GB/s from `bench/python_transfers.py --seconds 0.5`, with a key, on
four cores of a machine that was also compiling (load 18 to 41 on 32 cores): median and range of five alternating runs.

| Requests | Options | `put_pages` | `push` | `get_pages` | `pull` |
|---|---|---|---|---|---|
| 512 pages of 64 KiB, four at once | | 3.26 (2.96-3.71) | 3.20 (3.08-3.55) | 3.36 (3.17-3.66) | 3.43 (3.04-3.81) |
| 4,096 pages of 4 KiB, four at once | `--page-bytes 4096 --pages 4096` | 1.20 (0.83-1.79) | 1.25 (1.02-1.72) | 1.13 (0.82-2.34) | 1.38 (1.31-1.63) |
| 32 pages of 64 KiB, one at a time | `--pages 32 --depth 1` | 0.78 (0.74-1.54) | 0.76 (0.58-1.82) | 0.92 (0.67-1.34) | 0.77 (0.72-1.35) |

The ratios of the medians are 0.98 and 1.02, 1.04 and 1.22, and 0.97 and **0.84**. An earlier set of three runs, at a load of 65,
gave 0.91 and 1.18, **0.89** and 1.03, and **0.84** and 1.06. Only the first row is steady enough to show that the target is met.
The last may well miss it: a lone transfer's completion wakes the dispatcher's thread, which then wakes the caller.
[The waiting caller now handles them itself](the-engine-on-transfers.md), and on a quiet machine both ratios are above 1.
