# A notification by a dead process's whole address went to its successor with no error

**Status:** fixed.

**Found by** an independent model that checked a record of clients' requests against the promises.

**How it showed.** A new endpoint's address named a process that had been replaced on the same ports. Its first `notify()` succeeded at the successor. The manual says that this takes a reset.

**Cause.** Work without a handle goes to a node that answers on every lane. That is meant for a `lookup`, but calls and notifications passed too.

**Fix.** Until a reset, they go only to the process that the address names, or to the owner of a handle that came before them. Otherwise they fail unsent, with `peer_restarted`.

**Cost.** A program that calls a restarted peer by a saved address gets that error once, and must reset or resolve.

**Test.** `AReplacedPeer.GetsNoNotificationByTheOldAddressUntilAReset` in tests/transfers.
