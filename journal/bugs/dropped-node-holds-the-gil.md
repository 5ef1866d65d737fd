# A dropped Python node said its goodbye with the interpreter's lock held

**Status:** fixed. No release had it.

**Found by** an independent model that tried to break the fixes of drains.

**How it showed.** A node had met a draining peer, which then went silent. `del node` stopped every Python thread for a second.

**Cause.** Only `close()` gave the lock up. The destructor had never had to wait for a peer.

**Fix.** The destructor gives it up too.

**Test.** tests/scenes/dropped-node-lets-threads-run.
