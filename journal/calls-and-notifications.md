# Calls, notifications and soft refusals

## The problem

Under a real inference engine, nothing told a receiver which request had arrived, and cancelling one request failed the six behind it on its endpoint.
Both have to be mended where exactly once is decided, in the protocol.

## Where a notification waits

A notification keeps the target's memory until the application reads it, so something must wait. These were weighed by reading the code. Only the last was built.

| Option | Verdict |
|---|---|
| At the target, in the socket | A lane that is not read looks silent, and is replaced. What was sent ahead fills the staging budget |
| The target refuses it, and the origin sends it again | Its number is used up, and work fenced behind it may have been applied. Order is lost |
| Credit that a call asks for, above the protocol | A cold endpoint pays a round trip. Credit must expire, and a delayed notification can outlive its credit. Resets, flushes and completions need a second queue, which the simulator would not run |
| Credit in welcomes and acks, checked in `may_leave` | Chosen. The hello asks, so a cold endpoint pays nothing. Cancelling and order come from the one queue, and the wait reuses the probing of a rest |

Credit is a permission and reserves nothing, so idle holders cost nothing and it needs no expiry. The price is a bound with two terms: 16 MiB, and 64 KiB for each endpoint that had credit.
With 4,096 senders that is 272 MiB. A sender may queue as much as is still free, so a flood stops before a newcomer does.

The plan was one new opcode. `notify` became a second: it needs no result, and may run out of memory and be sent again, which a `noexcept` handler cannot.

## A call that depends on its batch

With soft refusals a commit must not announce a torn block. The plan was for the handler to count the bytes that had landed under a key, which twins make hard.
Instead the call says how many operations before it are its batch. Those reach up to the call, so the target needs only the unconfirmed refusals and the last confirmed one.

## What plain operations pay

Their frames are as long as before. In CPU, an origin and a target in one thread, with no sockets, in batches of 256, on a shared machine. Each figure is the best of 20 rounds, and old and new ran alternately:

| ns for each | 8-byte put | add |
|---|---|---|
| Before calls | 59.0, 57.6, 57.3, 81.4 | 70.4, 54.3, 58.2, 77.0 |
| With calls | 80.2, 63.6, 63.8, 86.0 | 61.7, 60.1, 62.8, 82.9 |
| Before calls, again | 57.3, 57.5, 56.9, 57.6 | 56.4, 55.3, 56.1, 69.6 |
| With calls, and `push` filling its entry in place | 59.5, 52.6, 51.6, 53.7 | 73.4, 50.9, 50.6, 51.5 |

I had guessed that a few predictable branches would not show. The 6 ns were nearly all in `EndpointQueue::push`, which built an entry on the stack and then copied it.

An idle peer grew to 12,600 bytes, over its limit of 12,288. It came back to 12,170 by keeping less elsewhere: a channel keeps 16 bytes of its hello, a target only its own six counters, and no empty maps of held operations.

## What the simulator found

An endpoint's first notification asked for credit with one probe. If a probe or a hello had left just before, without the question, nothing asked until the timer did (6 of 30,000 seeds, *thrift*).
It now asks whenever it lacks credit and has had no answer. The first version of that missed a notification that had not been cut yet (37 of 200,000).
The other failures were the checker's: it did not know that an empty get counts as a part of its batch. After those, none of 100,000 seeds failed, and all 13 planted bugs were caught.
