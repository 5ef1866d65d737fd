# Landings, and staging at the origin

**The problem.** A target read each put straight into its region, and an origin wrote straight from the caller's buffer. Neither can touch a GPU's memory, and a copy to it ends some time later, on another thread, and cannot be recalled.
[The copier](staging-device-memory.md) existed. What was missing was a place for that delay in a protocol whose every promise assumed that a write is over when its read returns.

**All of this has run only against the stand-in driver and the simulator. No speed was measured:** the stand-in copies under one lock, so its rates say nothing.
Buffers of 1 MiB, 64 of them, and 4 MiB staged ahead are guesses.

## At the target

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where is a put read to? | Straight into a pinned buffer, with all that follows it in its bundle | Through the staging area, as an early put is: one more copy of every byte, under the session's lock |
| What of a put that has come in part? | That part goes back to the connection's input, and is copied in again by the next read | Keeping the buffer: 64 stalled lanes would stop every peer. Landing the part: a put would have several landings, and a twin would have to wait for the network |
| What of a twin? | It is unwanted from the admission on | Making it wait, as for a read under way, blocks its lane for nothing |
| What of a landing that never began (lease, memory)? | All the session's landings are *disowned* and its connections closed; welcomes wait for them | Taking just its numbers back: twins may have been dropped, and only a lost connection is sure to bring more. A reset and a debt disown in the same way, so there is one rule |
| Who applies what waited for it? | The lane that brought it, once woken | The task that hears of its end would save a wake-up, but one slow page of a counter would hold up every peer's landings. Measure it on a GPU |

A host region pays a few null tests for each operation.

## At the origin

| Option | Outcome |
|---|---|
| A layer above `Endpoint` that issues puts from pinned buffers | Not built. A put of 1 GiB becomes a thousand, so "none of a put that overruns its region is written", a batch's one outcome, the queue's depth and the order of completions would all be written a second time |
| The lanes copy as they write | Not built. An I/O thread would wait for the device, and a reissue would copy again |
| A piece may be cut only once it has a place in host memory | Chosen. The queue gained a list of places and two bounds, and the rest is `node/devices/stager` |

- **A source that fails** has a sequence number already, which the target must see. The piece is sent under key 0, so the target's own rejection stops what is fenced behind it, or its batch's call, and the origin renames the error.
  Failing the whole endpoint was simpler, and would have failed every other transfer to that peer.
- **A destination that fails** has had its replies, so the target knows nothing. Even with soft refusals that error sticks if the batch ends in a call. The first version let the call go.
- **An origin's buffers wait for the network**, since a piece may be sent again. Eight dead peers would have held the whole pool. So a quarter of it is only ever lent for one copy, with the bytes moved to the heap.
- **A get's buffer is reused memory.** Only the pieces that succeeded are copied on, or a rejected get would fill the caller's tensor with another request's bytes.
- **Events** are watched by a copier of their own, with copies of nothing, before the feeder has the transfer. In the endpoint's queue, one layer's wait would have held up all behind it.
- **Is there a driver?** Asking the loader takes a process-wide lock, which a small put cannot afford. A node looks for the kernel's NVIDIA files once, as it starts; without them a put pays one load.
- **Python follows torch's current stream by default.** The rivals leave that to the caller, but then `push(model(x))` sends stale bytes and says ok.

## Evidence, and wrong guesses

Six planted bugs are each caught within 80 seeds of `devices` weather: applied before the copy ends (seed 8), a buffer reused early (1), a revocation (1) or a reset (74) that does not wait, a twin that lands (76), and a landing that outlives its lease (73).
The history of transfers, grants and inboxes keeps all its rules with every buffer on the stand-in, which maps the test's own arrays at addresses that fault on the CPU.

The simulator found four mistakes in the first version:

- The low-water mark of a trickling socket forgot the part of a put that had gone back to the input, so the last bytes woke nobody (1 seed in 10,000).
- A read that ended on a closed connection kept its pin until the hang-up (61 in 10,000).
- Small puts were noted in the target's set of begun puts, which fills its gaps beyond 256 runs. A plain `bad_key` then came back as `cancelled` (1 in 60,000). Landings now keep an exact set.
- A lane with no room to hold an early operation was reported as stuck, though the floor only waited for the device (1 in 100,000).

A test by another reader found a fifth, above the core: `revoke()` told of a hung device, but every other way of letting go did not. Mooncake's `unregister_memory` gave 0, and Python handed the tensor back to its allocator.
A status on each such call would have missed destructors. So the process keeps one record of copies that were given up (`DeviceWatch`), and Python asks it in the one place where a loan ends.

Of 400,000 seeds with those four mended, two failed, and both are open. Neither breaks a promise about memory, and in neither trace is a landing under way. In 111292 an origin that was paused for 4 s in mid-dial does not dial again for a second.
In 370324 a target is paused for 2.6 s, and `peer_failed` comes 12 ms late.

## Checks that changed

| Old | New |
|---|---|
| The origin's fuzzer allowed no code above `peer_restarted` | And `device_failed`, which a target may now answer |
| The simulator: no pin while no read or copy is under way | Nor a landing. With no device it is as it was |
| Its *thrift*: in calm weather, some socket or thread is in motion whenever the timer fires | Or a device's buffer is out. Likewise |

## Left undone

`stile-bench` refuses `--memory cuda` with `--via inbox`. An early put to a device waits in its socket, though it could wait in a pinned buffer.
