# Stopping an agent overwrote blocks that its programs held

**Status:** fixed.

**Found by** an independent model that tested transfers and inboxes.

**How it showed.** After SIGTERM, held blocks had other blocks' bytes.

**Cause.** The lender released every lent block while the inbox was still open. It did the same on any error
of a connection.

**Fix.** A slot is freed only when its program releases it or hangs up. The inbox closes first.

**Test.** `Restarts.UnderLoadLoseRepeatAndOverwriteNothing` in tests/inbox.
