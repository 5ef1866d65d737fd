# A drain is a call to each sender

**Problem.** An independent model that rolled four hosts under load saw one error for each sender at each restart. Work was accepted for a process that was about to stop, and failed with its outcome unknown. The protocol was not to change.

| Option | Why not, or why |
|---|---|
| Wait until nothing arrives | Under load that never happens, and a transfer that waits for a GPU's event sends nothing. It is kept only for peers that cannot be asked |
| Revoke the regions, or refuse at the target | That fails exactly the work that was accepted |
| A flag in acknowledgements | It changes the wire, and cannot say that the sender has finished |
| Make an error stick to the sender's endpoints | It is free on the data path. But the usual answer to a stuck error is a reset, which cancels accepted work, and then clears the error |
| **Call each sender, which refuses new work by its handle's owner, and says when it has none left** | One load in each issuing call, until some peer has drained. An old node answers `not_found` |

Only the last was built. At first an endpoint's check and its queueing were not one step, and a sender only waited 100 ms before it said that it was clear. A thread that lost its core for longer between the two had its operation accepted after the drain had succeeded. We thought that closing this would cost every call a lock, but each already takes its queue's, which a drain's look takes too. The check is now made under it. `Maintenance.ACallThatHadBegunBeforeADrain…` stops a thread in that gap, and failed before.

**What failed.** The first drain never ended in the last node of a cluster: the application kept calling `resolve` on its dead peers, and those questions counted as its own work. They no longer do.

**Work in several steps.** An independent model that tested drains found three layers whose accepted work was in no transfer or endpoint yet. The drain succeeded and refused their next steps: a fetch of weights timed out half written, 9 of 10 queued NIXL notifications were lost, and Mooncake batches that had ids gave -1. Each now takes a `Commitment` when it accepts work, which a drain waits for, and issues its steps under an `AcceptedStep`. That mark is the thread's, since the steps go by public calls, and an option on each of those would let any caller pass. Soft endpoints pass too, but would change what a failed read means to a fetch. A fetch cannot know which members it will need, so it holds up every peer whose farewell comes while it runs. Later fetches do not, or a fleet that always has one running could never be drained. Transfers and endpoints pay nothing until a drain, and a Mooncake call or a NIXL message takes a lock and an allocation or two more (not timed).

**Lanes.** A disabled lane is a port that is down, so the dialler did not change. Connections that cross no card (loopback, wildcards) used to ignore their port, and now heed this one state.

Three processes that push, pull and hand off to each other without a pause, restarted in turn, fail no accepted work (`maintenance_test.py`).
