# A forked child could open an outbox on its parent's node

**Status:** fixed.

**Found by** a developer, who looked for the cause of push-in-a-forked-child-crashes elsewhere.

**How it showed.** `Outbox::open` succeeded on a node whose threads the child does not have.

**Cause.** The outbox took its birth from the child, and never asked the node's.

**Fix.** It gives `closed`.

**Test.** `AForkedChild.CannotOpenAnOutboxOnItsParentsNode` in tests/inbox/recovery_test.cpp.
