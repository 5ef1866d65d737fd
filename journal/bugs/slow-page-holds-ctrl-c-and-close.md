# A slow page at the receiver holds up Ctrl-C, a drop or a close for 30 s

**Status:** open.

**Found by** an independent model that tried to break the fixes of late writes.

**How it showed.** With one page of the receiver's pool stalled, Ctrl-C in a Mooncake write, dropping the engine and closing a NIXL agent each took 30 to 32 s. In 0.3.0 they took 0.02, 2.0 and 2.0 s.

**Cause.** [They wait until the write cannot land](dead-senders-write-lands-on-receivers-own-bytes.md), and a reset now outlasts a slow page.

**Fix.** None. A copy that has begun can still finish, so to return sooner would bring back the late write. The manual gives the time.

**Test.** None for the 30 s. `ASlowPage` in tests/faults shows that the reset waits.
