# A dead sender's write lands on what its receiver has put there since

**Status:** fixed in part: for a sender that is interrupted or closed. For one that dies, the time in which it can happen is usually [cut to 0.2 s](../a-hang-up-ends-the-lease.md). No whole fix is possible, unless the receiver fills the bytes [by a transfer](dead-senders-write-destroys-confirmed-transfer.md).

**Found by** the fix for [a failed write](x04-failed-write-lands-on-receivers-own-bytes.md), which left it.

**How it shows.** The network holds a Mooncake write, and its sender is killed. The receiver fills the page itself, and the write then lands. An interrupt, or closing a NIXL agent, did not wait for the write either.

**Cause.** A write is good until its lease ends, a few seconds later. Neither API tells the receiving engine that its program has reused the bytes.

**Fix.** None is possible for a sender that has died: the receiver sees what it would of a slow one. It must unregister the buffer first.
With `make_failures_final()`, an abandoned push now waits for its reset or its expiry, which covers Mooncake's interrupts. To cancel it instead took 30 s on a path that passed only probes.
Closing a NIXL agent waits for the writes that it cancels. Dropping a Mooncake engine, which waited a fixed time, also waits for their leases.

**Cost.** If the peer is silent, each of these takes up to about four seconds, or longer behind a queue. On a path that passes only probes, closing a NIXL agent can take 30 s, as deregistering can.

**Attempts to refute it.** An independent model tried three. The receiver could drop a sender's writes when a connection closes, and now does, but the network may hold that news too. It could ask the sender before each write, but the answer can be held as the write was.
It could watch its program's stores by page protection, but that misses a GPU's, and a store does not say that a write is no longer wanted.

**Test.** `test_nor_does_one_that_was_interrupted` and `test_a_write_never_lands_once_its_agent_has_closed` in bindings/python/tests show the late bytes without the fix. `AFinalFailureTimed.NorDoesQuiescingEndBeforeThat` in tests/transfers checks only the wait of a drop.
`HangUp` in tests/protocol checks the shorter lease. tests/known/dead-senders-write-lands-late shows what is left: its relay passes on no hang-up.
