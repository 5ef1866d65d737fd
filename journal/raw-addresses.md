# Raw addresses over keys

**Problem.** Mooncake's callers name a peer's memory by its virtual address. Stile needs a key and an offset, so a
writer needs the peer's table of buffers. There may be thousands, they come and go, and a node publishes 16 KiB in all.

| Option | Why not, or why |
|---|---|
| One region over the whole address space | The target would check nothing, and nothing could be revoked |
| Publish the table | About 300 buffers would fit |
| Publish a handle to a new edition after each change | Registering n buffers copies n² bytes, and a reader whose edition is revoked under it starts again, perhaps for ever |
| **One table that changes in place, with a checksum in each row** | Chosen. A change writes 32 bytes. A row that is torn was coming or going, so it can be left out |

Writers keep a copy and read it again only when it proves wrong: an address is missing, or the target says `bad_key`. A
transfer is then one batch, with no round trip before it.

**Errors stick, but Mooncake's transfers fail one by one.** An endpoint for each transfer would cost three
connections for each of a thousand batch ids. So they share one, and when a stale key fails it, all that were on it are
repeated after a reset, one at a time, on a second endpoint. Repeating them on the shared one could go on for ever beside a thread that
keeps meeting stale keys. Endpoints are reset and not replaced, because only a reset keeps the late bytes of a failed transfer
from landing on a later one.

**What raw addresses cannot do.** A writer that meets a new key at an old address cannot tell whether its transfer was meant for
the old registration or the new. The first must fail and the second must work, and the second is far commoner: allocators
reuse addresses. Asking for the table before every transfer would not settle it, since the question can be delayed just as the bytes can.
After a restart we choose the other way, and fail once.
