# `reset()` was refused for ever behind a held notification

**Status:** fixed.

**Found by** an independent model that tested the core.

**How it showed.** After 64 flushes behind a notification that the peer had no room for, `reset()` gave `try_again`
for as long as the peer did not read.

**Cause.** Flushes and resets shared the queue's 64 extra places, and those flushes never complete.

**Fix.** There is one more place, which only a reset may take. It cancels all that is ahead of it.

**Test.** `HeldEndpoint.CanBeResetHoweverOftenItWasFlushed` in tests/calls.
