# Sizes that nobody tuned to

**Problem.** The inbox, transfers and notifications had been timed mostly on trains of 2 MiB blocks. So each was timed beside a plain put, with a key, between two processes:
from 1 byte to 64 MiB, at odd sizes, and with a million pages. That ran on eight cores of a busy Zen 5 machine, once. The C calls cost nothing that showed above its noise, and nor did large or odd sizes. Four gaps did:

| | It took | Beside |
|---|---|---|
| A push of 4,097 bytes with a notification | 665 µs | 129 without one |
| A block of 100 bytes through an Outbox | 343 µs | 128 for a put |
| A pair of a buffer and an address in Python's `push` | 3.9 µs | 0.7 to move a page of 4 KiB |
| Pushing a million pages of 100 or 257 bytes | 250 to 340 ns each | 120 to 145 to pull them |

The last is in [another entry](short-pages-and-slices.md). The figures below are µs for each, on 32 quiet cores of a Zen 3: medians and ranges of three runs in turn, with only that change switched.
The program and the variants' code were not kept.

## A notification that travels with its pages

It left only once they were confirmed, [on purpose](transfers-that-fail-alone.md#the-notification): if it ends their batch and the answer is lost, the peer may have reused the pages by the time that they are sent again.
But the peer remembers which notifications it has had. So after such a loss the sender now asks. If the peer was told, the transfer is done. If not, the reset has shut the old batch out, and it is sent again.

| Push and notify | Before | Now |
|---|---|---|
| 100 bytes, one at a time | 247 (142-330) | 130 (110-133) |
| 65,537 bytes | 306 (288-361) | 172 (171-271) |
| 2 MiB | 1,009 (974-1,011) | 728 (624-822) |
| 2 MiB, sixteen at once | 278 (246-294) | 183 (180-202) |

A call speaks only for its own batch, so this is for pushes of up to 2 MiB. Longer ones, slices, pages on a GPU and ticketed pushes go as before. So does a push behind a pull, since its call could not leave before the pull's replies, and nor could anything behind it.

**The price:** `cancel()` used to stop the notification of such a push for one round trip. It now comes too late, and the transfer succeeds.

**A mistake, found by reading:** the answer "not told" at first counted as an answer to work, which starts the deadline afresh. A path that passes calls and no pages would have been tried for ever.

## Whoever waits takes the completions

A completion woke the library's thread, which woke the caller. Only a lone transfer was spared that. Now the first caller that waits for a delivery, or for any transfer, stands in for that thread.

| | Before | Now |
|---|---|---|
| A block of 100 bytes, one at a time | 150 (145-217) | 102 (79-137) |
| ...of 2 MiB | 849 (753-858) | 712 (689-783) |
| `pair --via inbox --depth 16`, over `--release` in the same round | 0.92 (0.90-0.96) | 0.96 (0.95-0.98) |
| Pushes of 16 pages of 4 KiB, four at once | 99 (92-114) | 96 (75-96) |
| ...pulls | 109 (109-126) | 106 (101-108) |

The guess was that transfers would gain as much as blocks. On the quiet machine they gain next to nothing. On the busy one, where a wakeup takes longer, 64 pushes of 100 bytes at once took 3.2 and 4.6 each, from 6.3 and 17.4.

## Lists of buffers in Python

Each buffer went through the search for what it is a view of, and got a Python object to hold it. For bytes, a bytearray, a NumPy array that owns its memory and views of those, the search finds nothing.
The core now takes runs of such pairs by itself, 1,024 at a time, so that other threads still get their turns. A million views took 1.5 s to submit, from 3.9 (one run each, on the busy machine). Tensors go as before, and pages by index remain far quicker, at 4 to 15 ms.

## Left as they are

- Notifications of 4 KiB take 6 to 18 µs each, where short ones take 0.4 to 1.5. A sender has credit for only 64 KiB a round trip, which bounds the receiver's memory.
- Slices of under 32 bytes are an operation each, at 150 ns.
- A Python `push` or `pull` takes 17 µs to call, and a `put` 8.
