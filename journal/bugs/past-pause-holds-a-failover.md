# After a peer's long pause, a transfer can stand still for as long again beside a sound fallback

**Status:** open. It came with [the watch](../the-new-search.md), and 0.4.0 takes 0.2 s.

**Found by** an independent model that recorded clients' requests and checked them against the promises.

**How it shows.** On a path of 20 ms, a peer is stopped for 6 to 36 s and goes on. Within a second, UDP is blocked and the fabric rejects TCP, while an outbox of the same node works on the fallback. A pull then succeeds after 5 to 23 s. With UDP, without the outbox, or after 5 s of rest, it takes 0.4 s.

**Cause, by reading.** The watch keeps the pause as its last round trip, and no later answer corrects that. The search's patience is a multiple of it, and the outbox's signs keep the last call away.

**Test.** None yet, and no fix has been tried.
