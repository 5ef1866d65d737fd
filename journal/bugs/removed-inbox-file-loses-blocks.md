# An inbox's file that was removed under its agent lost blocks in silence

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it showed.** The agent went on confirming blocks into a file that had no name, no program could attach, and its stop logged nothing.

**Cause.** Nothing looked at the path until the stop, which then returned early.

**Fix.** Each block is confirmed only if the path still leads to the file, which costs an `lstat`. The agent logs the removal, and writes the file anew once its programs have gone, or as it stops. A kill before that still loses what the removal took.

**Test.** `Damage.ThatRemovesTheFile*` in tests/inbox.
