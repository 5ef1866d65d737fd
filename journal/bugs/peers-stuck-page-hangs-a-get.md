# A same-host peer's stuck page hung a get, its reset and its close

**Status:** fixed. It was in no release.

**Found by** an independent model that tested the same-host mover.

**How it showed.** A get from a peer whose page did not fault in, by `userfaultfd`, had no outcome until the page came, even if that peer was paused or killed. `reset()`, `close()` and the node's destruction waited too. Without movers it was `peer_failed` in 2 s. The target of a put was held by its origin's page in the same way.

**Cause.** The connection's task was in `process_vm_readv`. The watchdog moved the other tasks, so the endpoint's timer did run. But a completion waits until the pull has given up its buffer, and only that task could say so.

**Fix.** A thread says when it is in that call, which writes only to its stack and a private buffer. A stand-in that finds it there takes its task too, and closes the connection, so the work goes as bytes. One compare-and-swap decides the race. The thread, if it ever returns, unwinds by an exception and touches nothing of the node's. A node that ends detaches it.

| Not chosen, and not built | Why |
|---|---|
| The lender asks `mincore`, or the reader `pagemap` | It is another system call for each slice, a page can leave after the look, and memory that was never touched would lose the mover |
| Lend only anonymous and tmpfs memory | That leaves `userfaultfd` and swap |
| Read on a helper thread | Two wakeups for each pull |

**What is left.** The thread and its buffer stay until the page comes. It counts among the node's 4,096 blocked runs, and as with those, a node that can start no thread waits.

**Test.** `APeersStuckPage`, in tests/same_host/stuck_page_test.cpp. It holds the system call, since a real such page needs privilege.
