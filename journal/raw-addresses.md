# Raw addresses over keys

**Problem.** Mooncake's callers name a peer's memory by its virtual address. Stile needs a key and an offset, so a
writer needs the peer's table of buffers. There may be thousands, they come and go, and a node publishes 16 KiB in all.

| Option | Why not, or why |
|---|---|
| One region over the whole address space | The target would check nothing, and nothing could be revoked |
| Publish the table | About 300 buffers would fit |
| Publish a handle to a new edition after each change | Registering n buffers copies n² bytes, and a reader whose edition is revoked under it starts again, perhaps for ever |
| **One table that changes in place, with a checksum in each row** | Chosen. A change writes 32 bytes. A row that is torn was coming or going, so it can be left out |

Writers keep a copy, and read it again when an address is missing or the table's count of removals has moved.

**Errors stick, but Mooncake's transfers fail one by one.** An endpoint for each transfer would cost three
connections for each of a thousand batch ids. So they share one, and when a stale key fails it, the others that were on it are
repeated after a reset, one at a time, on a second endpoint. Repeating them on the shared one could go on for ever beside a thread that
keeps meeting stale keys. Endpoints are reset and not replaced, because only a reset keeps the late bytes of a failed transfer
from landing on a later one.

**A new key at an old address.** A transfer that began under the old registration must fail. One that began under the new must
work, since allocators reuse addresses. The first version sent with the keys it had, and on `bad_key` read the table and sent again. That cannot
tell the two apart, and a stalled transfer of 8 MiB went on into memory that had been unregistered and put to another use.

| Option | Why not, or why |
|---|---|
| Never change keys, and never ask | The first transfer to every reused address would fail |
| Compare the times of registration and submission, by the two machines' clocks | Safety would rest on their agreeing |
| The target tells its writers | It would have to know and reach them, and wait for the dead ones |
| **Ask before each transfer, and never change keys after** | Chosen. It costs a round trip, for 8 bytes |

The question can be delayed just as the bytes can, but its caller is then still in the call that begins the transfer, and has sent nothing.
If it has had to read the table, it also [compares the times](bugs/mooncake-takes-registration-after-call.md) of the registrations with that of the call. After a restart, the old process's addresses are
[refused until a probe](bugs/k1-mooncake-writes-into-restarted-peer.md).

**Who does the work.** At first the callers did, in Python, under a lock for the buffers and one for each name. But a signal handler can raise, and a finalizer can
call the engine, between any two steps of Python code, and a repeat happened only when its status was taken. Now:

| Part | Where | Why it is safe |
|---|---|---|
| Our buffers and table | `core/mooncake/buffers.cpp` | Each change is one call that runs no Python code |
| Issuing, resets and repeats, for each process | `Transfers`: see [the engine on transfers](the-engine-on-transfers.md) | Its own thread drives it, and never takes the GIL. Callers only wait |
| From a name to a process and its keys | `stile/mooncake/_peer.py`, `_process.py` | They have no lock, and replace what they know in one assignment |

All of it has since [moved to C++](the-mooncake-engine-in-cpp.md).
