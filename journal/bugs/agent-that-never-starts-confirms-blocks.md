# An agent that never became ready confirmed blocks

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it showed.** While etcd hung, 30 blocks succeeded. The agent then exited, and deleted them.

**Cause.** The inbox opened before steps that could fail.

**Fix.** The agent has an `InboxServer::Hold` from before its node starts until it has announced itself, and
again as it stops. Outboxes get `try_again` meanwhile. Its region still takes puts during the start.

**Test.** `Restarts.HoldSendersBeforeTheInboxExistsAndUntilItIsReady` in tests/inbox.
