# Staging device memory

**The problem.** Cache blocks live in GPU memory, which a socket cannot read or write. They must pass through pinned host buffers, and the driver that copies them is a poor guest on an I/O thread:
a call may block, a copy cannot be recalled, and a careless call spoils a graph that the application is capturing. `src/memory` is the layer that talks to it. [Landings](landings.md) join it to the node.

**It has run only against [a stand-in](../tests/cuda/stand_in.hpp), never on a GPU.** The stand-in was written from the comments in CUDA 13.0's `cuda.h`, by the author of the code, so it can share a misreading.
The constants and the one structure are compared with that header at compile time. No speed was measured. These are guesses: batches of 2 MiB, four in flight each way, 256 buffers of 256 KiB, naps of 20 us to 1 ms.

## The choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Which driver? | The one that the application has loaded. We never call `cuInit` | Loading it ourselves would cost a program with no device memory, and leave its forked children without CUDA. Remembering "no driver" for good would miss a late `import torch`, so the loader's count of libraries says when to look again |
| Which `cuMemcpyBatchAsync`? | By symbol: `_v2`, else the plain name, else a call a page | The driver's version number is one more thing to get wrong |
| How long is a pointer's device remembered? | For one call of the application's | A lasting cache is wrong once an allocation is freed and its addresses reused |
| Who pins? | We map the pool, and the copier's thread registers it | With `cuMemHostAlloc`, a buffer could not be taken until that thread had run, and dropping the last would call the driver on an I/O thread |
| One pool and thread, or one a device? | One a device | A hung device would keep every buffer, or the thread. The cost is 64 MiB pinned for each device in use |
| How is an end noticed? | `cuEventQuery` between naps | A blocking wait sees neither new work nor the other stream. A host callback does not run after an error. A flag that the stream writes reports no error either, but may be cheaper: measure it |
| The caller's event? | Polled, and the copy issued afterwards | `cuStreamWaitEvent` cannot be cancelled, holds up the stream, and looks like a hang. The price is that the event must not be recorded again until the copy ends |
| Who notices a hang? | The owner, as it polls | The copier's thread may be the one that is stuck |
| Measured how? | Each copy's age, in polls an eighth of the timeout apart | "No progress for two seconds" lets one direction hide the other. A plain deadline would give up a sound device when a paused process woke |
| A bad page in a shared batch? | Each copy is issued again by itself | Failing the batch would let one peer's mistake fail another's put |

A failed copier gives out no buffer again, and unmaps its pool only if it sees the device finish. `has_drained()` says so, and only then may a new copier take its place: before that, an old copy could land over a new one.

## Evidence

The tests pass in the release build and under ASan, UBSan and TSan. They move the copier's clock themselves, so none is timed. Twelve bugs were planted, one at a time, and each failed or hung a test:
a copy reported before its event; no wait for the caller's event; no relaxed capture mode; no wait at shutdown; a hung device's pool unmapped, or reused; a bad page failing its neighbours; expiry ignored;
a deadline on the wait for an event; a pause counted toward the timeout; no wake-up for a free buffer; and a hole in an allocation overlooked.

One wrong guess: that UBSan would let the stand-in have types of its own. It compares C++ signatures at each indirect call, so the stand-in is built without them, as a C library is.

`STILE_TEST_CUDA=libcuda.so.1 build/memory_tests --gtest_filter='AnyDriver*'` is meant for a real GPU. It runs the tests that need no injected fault.

## For whoever adds landings

- A landing is a `Copy` whose id is the landing's. It takes a buffer (`try_again` is back-pressure), fills it and submits it. Each `EndedCopy` then ends a landing.
- `Copy::expires` is checked just before the driver's call. A call that blocks, or a device that stalls, can still land the bytes later, as a process that is paused in mid-copy can.
- After `device_failed` the pages may yet be written. `revoke()` must report that, and not promise silence.
- A device that hangs while every copy waits for the application's event looks like a long kernel, and is not reported.
- The driver knows no extent for host memory, so once it is loaded each host range costs a call. Ask about a list's base, and not about each page.
- A freed device pointer, or one that begins in a hole, is taken for the host's. The check of the process's mappings must catch it.

## Slices and neighbours

The driver is reported to spend about 0.5 µs on each range of a batch, and to join none. Counted on the stand-in, at one end:

| | Ranges before | After |
|---|---|---|
| One head of eight, in 32 scattered pages of 32 slices | 1,024 | 32 strided copies |
| 2 MiB in 64 neighbouring pages, at the sender | 64 | 2 to 4 |

A strided copy is a call of its own, which we guess to cost as much as eight ranges. Only a GPU can say whether its copy engine is quick with rows of 256 bytes. A gather kernel might be faster, but would compete with the model.
Neighbours are joined where the batch is made, after one question to the driver for each allocation, since no range may span two. Landings used to join their own, within one region.

## A pointer that has been freed

The driver knows it no better than one from `malloc`, so a put from it was given to an I/O thread, which faulted.

| Option | |
|---|---|
| Remember the allocations that we have seen | It misses one that was freed before we saw it |
| The process's mappings, as for a region | Before Linux 6.11 that reads the whole list, for each put |
| `mincore` | A reserved range looks like a buffer that is not yet touched |
| **Have the kernel read its first word** | One system call, and only where a driver is loaded. A first page that is swapped out holds up the caller |

Mooncake's `read_bytes_from_buffer` and `write_bytes_to_buffer` faulted on a GPU's buffer too, and now refuse it.
And a thread with no context did not wait for an array's stream, as if nothing could be queued there. It now borrows the device's primary context.

## Mooncake's calls on a stream

Mooncake runs the transfer inside a host callback, which holds the stream, and refuses transports that would call the driver from there.
We could hold it with `cuStreamWaitValue`. But the driver does not know that this wait depends on our copies, and may put them behind it. With no GPU to try that on, the calls wait for the stream and then for the transfer.
The order is the same, and a failure can be raised. The price is that the calling thread queues no kernels meanwhile.
