# In a forked child, `flush()` succeeded for blocks that never arrived

**Status:** fixed.

**Found by** an independent model that tested Python and GPU memory.

**How it showed.** The child was told of success, and the parent of `PeerFailed`.

**Cause.** A child counts no losses, since the parent logs them.

**Fix.** It raises `Closed`.

**Test.** `test_a_forked_childs_flush_raises`.
