# A handler that revoked a GPU's grant deadlocked under a landing put

**Status:** fixed.

**Found by** an independent model that tested calls.

**How it showed.** A put was followed by a call that was not in order, and whose handler revoked the put's grant. It
never returned.

**Cause.** A landing kept its pins until it ended under the session's lock, which the handler has. Nor was one
submitted before that lock was free.

**Fix.** A landing's pins go as soon as its copy ends, with no lock. A call is held while a landing has yet to be
submitted, which takes one read at most for each lane. To hold it until all landings have ended was rejected, since
each call would then drain the device's pipeline. The cost for calls among a stream of puts has not been measured.

**Test.** `HandlerBesideADevice.MayRevokeAGrantInWhichItsCallersPutIsLanding` in tests/devices.
