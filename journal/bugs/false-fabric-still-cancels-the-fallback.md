# Behind a queue, a false fabric still cancelled the dials of the fallback

**Status:** fixed.

**Found by** an independent model that tested the core.

**How it showed.** After one contact with a nearer node, work beside a sound fallback failed after 30 s.

**Cause.** [The first fix](fabric-redials-cancel-the-fallback.md) was in one of the two branches of `Dialer::follow`.

**Fix.** `follows_leaders` decides for both.

**Test.** `ARaceBehindAnyQueue` in tests/protocol.
