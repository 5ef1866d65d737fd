# What cannot be fixed

The known issues called thirteen entries "limits that no transport can remove". An independent model, which had written none of their arguments, tried to refute those for which no cure was planned, and one more.
An error in place of a wrong answer counted as a cure, unless an ordinary sound program would get it. It worked by reading, but for two experiments.

| Issue | The argument | Whose limit it is |
|---|---|---|
| [A late Mooncake write](#a-late-mooncake-write) | Stands | Mooncake's API |
| [NIXL's bare descriptors](#nixls-bare-descriptors) | Stands | NIXL's API |
| [A first Mooncake write by a name](#a-first-mooncake-write-by-a-name) | Stands | Mooncake's API |
| [A sender's clock stands still](#a-senders-clock-stands-still) | Half is refuted | One half is the late write. The other is Stile's |
| [Untaken blocks](#untaken-blocks) | Stands | Every transport's |
| [A paused handler](#a-paused-handler) | Is wrong as written, but its conclusion stands | Every transport's that runs the program's code |
| [A hung GPU](#a-hung-gpu) | Stands | CUDA's |
| [A block with a mistaken key](#a-block-with-a-mistaken-key) | Stands | Nobody's: it is a caller's mistake |
| [A displaced handler for `SIGBUS`](#a-displaced-handler-for-sigbus) | Is refuted, at a price not worth paying | Stile's |

## A late Mooncake write

[The argument](bugs/x03-late-write-lands-in-the-next-registration.md) is that the late call and the good one are the same call. Two more attempts failed.

- Refuse a reused address only to a sender that had used its last registration. But a sender writes a request in several calls, and only its program knows which is the last. So this fails the next request of any steady pair.
- Refuse it only if the last registration ended before it had been written in full. But buffers are often larger than what is sent, and after a real abandonment this fails the next request too, with no call that could lift the refusal.

A transport whose writes carry a key has no such fault, and Stile's own API has none.

## NIXL's bare descriptors

[The same argument](bugs/nixl-old-metadata-reads-next-buffer.md) holds for a tuple. The new attempt was to refuse an address only while an older registration of it has never been transferred from, as when requests are served out of order. That lets the commonest case through: a reader that never added the old metadata. And one dropped request would bar its address for good.

## A first Mooncake write by a name

[To refuse until a probe](bugs/dead-peers-later-buffer-is-not-refused.md) stops every unedited program. A narrower rule is possible in etcd: refuse only if the name has had two holders since the sender claimed its own. A sender that had met the first is refused already.
But then a peer that crashes while it starts, and that nobody had met, is out of reach for good, which is an ordinary fault. And a sender that starts later can still be handed an old address.

## A sender's clock stands still

[The entry](bugs/mooncake-stopped-clock-takes-later-registration.md) has two halves. An unseen pause within a first call is the same as one just before it, so that is the late write again.

The other half can be cured, and with no further round trip. Etcd's word on who has a name is good for a lease, and `LeasedNames::may_begin` times that by the sender's clock alone. But each transfer also reads the holder's clock. If that has gone on by more than the sender's since the last reading, the sender has stood still, and can ask etcd again first. That costs a sound program one request after a pause.
It matters only if etcd is restored in the same pause, since the holder's own last renewal is judged by its own clock. It is the one cure here that is worth building, and has not been built.

## Untaken blocks

[Whenever the answer leaves](bugs/untaken-blocks-die-with-their-receiver.md), the program can die at its next instruction. Only a confirmation that is part of the program's own commit avoids that, and a transport cannot make one.

## A paused handler

[The argument](bugs/x07-adds-and-notifications-land-after-a-reset.md) says that a pause can follow any check. But a timer's signal that falls due in a pause is delivered before its thread runs another instruction. In 30 runs a process was stopped past such a timer and continued, and it never made one more store.
So a node could end its process, or park the handler, once `Caller::expires_at` has passed.

No sound program survives that. The node cannot tell whether it was replaced or only paused, so a debugger or a slow handler would kill it. A parked handler keeps its locks, and only the caller, which may be dead, could let it go on. A system call that has begun still takes effect.

## A hung GPU

[A copy cannot be taken back](bugs/gpu-copy-cannot-be-recalled.md). To unmap its destination would work only for memory from `cuMemMap`, which is the program's to map, and needs the hung device to answer. To stage the bytes leaves the last copy, which can hang as well.
Resets and revocations fail meanwhile, so the only wrong answer left is a reset that another process answers.

## A block with a mistaken key

[The block](bugs/x11-signal-passes-block-with-nobodys-key.md) was posted to one peer with a key that nobody gave out, and got an error. The signal was posted to another. A fence orders work for one peer, so no promise joins the two. A sound program never gets here, and so only a sound program could lose by a cure.

## A displaced handler for `SIGBUS`

[The argument](bugs/faulthandler-removes-the-fault-handler.md) says that a process has one handler. But a task that is cloned with `CLONE_VM` and without `CLONE_SIGHAND` shares the memory and has handlers of its own. In an experiment it caught 1,000 faults of 1,000 on a truncated file, after its parent had put back the default action. With shared handlers the first fault killed the process.

Such a task is no thread of the C library's, so it may not allocate or use thread-local storage. It could only do copies for an I/O thread, at two wakeups each, and for every file that can shrink. That is too much for a gap of 10 ms in which a program must both displace the handler and truncate a registered file. `F_SEAL_SHRINK` closes it for a `memfd`.
A card that pins its pages has no such fault, so it is no limit of all transports.
