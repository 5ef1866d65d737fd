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
confirmed, and no page is ever sent after it.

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
