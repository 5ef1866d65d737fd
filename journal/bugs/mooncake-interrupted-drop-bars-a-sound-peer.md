# An interrupt in the drop of a Mooncake engine barred a sound peer's buffer

**Status:** fixed. It came with [the longer wait in a drop](mooncake-drop-bars-a-sound-peer.md). 0.2.1 bars nothing, and does not guard against the write.

**Found by** independent testing of the last fixes.

**How it showed.** An engine was dropped with a write under way, to a peer that was paused for 0.3 s. Ctrl-C came during the drop. Python ignored it, as in any finalizer,
and from then on every engine of the process got -1 for those bytes. No data was lost.

**Cause.** A signal handler that raised ended the wait for the peer's reset at once. What was still in doubt then [passed to the process](mooncake-dropped-engines-write-lands-late.md).

**Fix.** The wait leaves signals pending until the reset has its verdict.

**Cost.** Ctrl-C in such a drop takes until the peer answers or fails: two seconds for one that has just died.

**Since then** [tickets](../tickets.md) have replaced the bar. The drop still waits.

**Test.** `test_a_drop_waits_out_a_short_outage_even_if_interrupted` in bindings/python/tests/mooncake_senders_test.py.
