# A hung copy landed after a reset

**Status:** fixed.

**Found by** an independent model that tested Python and GPU memory.

**How it showed.** A reset cancelled a put to a stalled GPU, a later reset succeeded, and the put landed afterwards.
Neither end had been given `device_failed`.

**Cause.** The welcome that answers a reset waits for landings, and a landing ends when its copier gives up.

**Fix.** The session remembers the device of a put that was given up until that device has caught up, and is not
forgotten meanwhile. Its welcomes say so by a bit of the header, which older nodes ignore. An origin with writes in
doubt then fails the reset with `device_failed`.

To withhold the welcome was rejected: the origin would report a living peer as failed. So was failing every reset, at first: [that came later](gpu-copy-cannot-be-recalled.md).

The cost is that an endpoint which was not told cannot be used until the device has caught up, and nor can transfers
to that peer if one was abandoned. Both ends need the fix. It has run only on the stand-in driver.

**Test.** `HungCopy.FailsEveryResetOfAnEndpointThatWasNotToldOfIt` in tests/devices.
