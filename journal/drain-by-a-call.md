# A drain is a call to each sender

**Problem.** An independent model that rolled four hosts under load saw one error for each sender at each restart. Work was accepted for a process that was about to stop, and failed with its outcome unknown. The protocol was not to change.

| Option | Why not, or why |
|---|---|
| Wait until nothing arrives | Under load that never happens, and a transfer that waits for a GPU's event sends nothing. It is kept only for peers that cannot be asked |
| Revoke the regions, or refuse at the target | That fails exactly the work that was accepted |
| A flag in acknowledgements | It changes the wire, and cannot say that the sender has finished |
| Make an error stick to the sender's endpoints | It is free on the data path. But the usual answer to a stuck error is a reset, which cancels accepted work, and then clears the error |
| **Call each sender, which refuses new work by its handle's owner, and says when it has none left** | One load in each issuing call, until some peer has drained. An old node answers `not_found` |

Only the last was built. The check and the queueing of an operation are not one step, so a sender says that it is clear no sooner than 100 ms after it heard. A thread that loses its core for longer than that between the two can still have one operation accepted, which then fails with an error. A lock in every call would close that.

**What failed.** The first drain never ended in the last node of a cluster: the application kept calling `resolve` on its dead peers, and those questions counted as its own work. They no longer do.

**Lanes.** A disabled lane is a port that is down, so the dialler did not change. Connections that cross no card (loopback, wildcards) used to ignore their port, and now heed this one state.

Three processes that push, pull and hand off to each other without a pause, restarted in turn, fail no accepted work (`maintenance_test.py`).
