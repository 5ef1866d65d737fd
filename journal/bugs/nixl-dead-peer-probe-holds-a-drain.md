# After a failed read from a dead peer, an idle NIXL agent could not drain for a minute

**Status:** fixed.

**Found by** an independent model that tested the NIXL and Mooncake connectors.

**How it showed.** One `READ` from a killed peer failed. A drain then waited 59 s for "this node's own work".

**Cause.** The probe that looks for the peer's return is a transfer with a deadline of 60 s, and a drain waits for every transfer.

**Fix.** A layer can give the node a way to drop work that no user waits for, and a drain calls that. A draining agent takes no reads, so it has no use for the probe.

**Test.** `NixlAgent.DrainsThoughItIsProbingADeadPeer`.
