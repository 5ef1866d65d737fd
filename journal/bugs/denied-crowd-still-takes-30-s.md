# Endpoints whose key was denied still failed late beside a busy sibling

**Status:** fixed.

**Found by** an independent model that tested the core.

**How it showed.** A hundred on one thread failed after 30 s. A single one took up to 2.37 s.

**Cause.** A sibling's answers put the deadline off in two ways, and only one was guarded. And what the sibling had proved before the first denial still counted.

**Fix.** `PeerClock` knows that its endpoint is denied, which closes both. A denial at the port that answers the sibling voids that proof. One at another port does not, since it may be a stranger's.

**Test.** `AnEndpointThatIsDenied` in tests/protocol, and `AKeyThatIsDenied` in tests/node.
