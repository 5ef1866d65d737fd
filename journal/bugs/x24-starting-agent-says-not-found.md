# A starting agent told waiting senders that it had no inbox

**Status:** fixed.

**Found by** an independent model that tested transfers and inboxes.

**How it showed.** Blocks with a long deadline got `not_found`.

**Cause.** The node answered before the inbox was open.

**Fix.** The agent has an `InboxServer::Hold` from before its node starts until it has announced itself, and
again as it stops. Outboxes get `try_again` meanwhile.

**Test.** `Restarts.HoldSendersBeforeTheInboxExistsAndUntilItIsReady` in tests/inbox.
