# A dropped Mooncake engine's failed write can land on a new engine's

**Status:** open.

**Found by** independent testing of the Python package.

**How it showed.** A relay held a write, which gave -1. The engine was dropped, and another wrote to the same address, which gave 0. The relay delivered, and the buffer had the failed write's bytes.

**Cause.** Only a reset of the endpoint that sent a write, or a revocation at the peer, shuts out its bytes. The endpoint goes with its engine, and to the peer the new engine is just another sender.
A sender that restarts is in the same position.

**Why it stays.** No fix was built. To keep the old endpoints is to keep their node and its ports, which a new engine may want. To refuse such writes in the new engine would lock it out of a living peer
until that registered its memory again. Neither helps a sender that restarts. For that the peer would have to ask the origin before applying bytes that may be old, which needs a new wire version
and a round trip. The peer can end the doubt today, by unregistering the buffer and registering it again.

**Test.** `test_a_dropped_engines_failed_write_never_lands_on_a_new_engines` in bindings/python/tests/mooncake_test.py is expected to fail, and passes where the peer registers anew.
