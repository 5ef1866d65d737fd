# Dropping a copy of a Mooncake engine stops the original

**Status:** open. It came with [the engine's own finalizer](mooncake-dropped-engine-is-held-by-a-list.md).

**Found by** a review of that fix.

**How it showed.** Once a `copy.copy(engine)` is dropped, the engine's node is closed: its transfers are cancelled, and its buffers unregistered.

**Cause.** The copy shares the engine's state, and the finalizer of either stops that.

**What was tried.** Nothing yet. `__copy__` could give the engine itself.

**Test.** None yet.
