# A flap of one lane keeps a drain from ending, if its client cannot be dialled

**Status:** open. [The fix of a loss](drain-lets-a-cut-off-undialable-sender-go.md) caused it, and is kept.

**Found by** an independent model that tried to break that fix.

**How it shows.** A client on the default lanes is idle while its one connection is cut by a flap, or by `stile lane disable`. It exits later. A drain that begins while the node still has that session fails for good, and names the client. Before, it ended in 45 s.

**Cause.** A sender that was cut off may live and have work, and this one can be neither dialled nor refused. Its exit sends nothing, since it has no connection left.

**Why it is open.** The drain sees the same packets as in the loss. Only if the client has connected again before the drain, and hung up by itself, could that outweigh the cut. That has not been built.

**Test.** tests/known/lane-flap-holds-a-drain, which is expected to fail.
