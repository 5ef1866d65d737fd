# A drain let go an undialable sender that had never hung up

**Status:** fixed.

**Found by** an independent model that tried to break the fixes of drains.

**How it showed.** The agent's link went down while a sender on the default lanes had six blocks pending, with a deadline of two minutes. The drain exited 0 after 50 s.

**Cause.** The end of a sender's sessions counted only after its own hang-up if it could be dialled, but always if it could not.

**Fix.** One condition now serves every sender.

**Cost.** An undialable sender whose last connection this node has ended holds a drain until it connects again, even if it is idle or has exited. A drain that begins after its sessions are forgotten does not know of it.

**Test.** tests/scenes/drain-waits-for-a-cut-off-undialable-sender.
