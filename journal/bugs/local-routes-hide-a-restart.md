# A peer that has its addresses by local routes is locked out after a restart without one of them

**Status:** fixed.

**Found by** checking a known issue against the code.

**How it showed.** A peer had its addresses by `ip route add local`. It was killed with an add in doubt, and restarted without one of them. Every reset gave `peer_failed`.

**Cause.** An address that is on no interface had no port id in the opening, so nothing showed that the newcomer had the peer's socket.

**Fix.** The opening then has the id of the listening socket in its network namespace, as for loopback.

**Test.** In tests/ports/identity_test.cpp, `FloatingAddressesTimed.NorDoThoseThatItHasByLocalRoutes` and `NorIfItListensAtThoseThemselves`, which fail without the fix. `NoResetSucceeds…` shows that a route which moves to another machine does not take the id along.
