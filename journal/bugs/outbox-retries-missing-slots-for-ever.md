# An outbox sent a block for ever to a slot that had no memory

**Status:** fixed.

**Found by** an independent model that tested lost memory.

**How it showed.** An inbox's file was truncated, or sparse on a full tmpfs. A block had no outcome in 40 s, and took 17 s of its sender's CPU.

**Cause.** [Surviving such faults](x15-peer-kills-receiver-by-sigbus.md) made `out_of_bounds` the answer for missing memory. The outbox took it for a stale key, and resumed. The inbox answered, so no deadline ran out.

**Fix.** A stale key gives `bad_key`, so `out_of_bounds` now fails the pending blocks, and says why. An outbox of 0.3.0 still retries, until the memory is back or it is closed.

**Test.** `Truncation.OfTheSlotsFailsBlocksUntilTheMemoryIsBack` in tests/inbox.
