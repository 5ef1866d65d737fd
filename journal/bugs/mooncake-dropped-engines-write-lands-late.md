# A dropped Mooncake engine's failed write can land on a new engine's

**Status:** fixed in part: within one process, at the price of a lock-out. It is open for a sender that restarts.

**Found by** independent testing of the Python package.

**How it showed.** A relay held a write, which gave -1. The engine was dropped, and another wrote to the same address, which gave 0. The relay delivered, and the buffer had the failed write's bytes.

**Cause.** Only a reset of the endpoint that sent a write, or a revocation at the peer, shuts out its bytes. The endpoint goes with its engine, and to the peer the new engine is just another sender.
A sender that restarts is in the same position.

**Fix.** An engine that is dropped cancels its transfers, and waits for each peer to confirm a reset, if a write to it is in doubt: [for half a second](mooncake-drop-bars-a-sound-peer.md), if that peer has failed already. What is still in doubt then passes to the process:
the peer, the key and the bytes. No engine there may write to those bytes. Such a write gives -1, and says why. Other bytes, reads, a new registration and a restarted peer are not affected.

**What is left.** A peer that did not answer in that time stays barred at those bytes when it is back, until it registers the buffer anew. To end that doubt later would need the old endpoints,
and so the old node with its ports, which the new engine may want; that was not built.
A sender that restarts knows nothing of its predecessor's writes, so they can still land on its own. For that the peer would have to ask the origin before applying bytes that may be old,
which needs a new wire version and a round trip. Two engines that are alive together are likewise two senders, with no order between them.

**Test.** In bindings/python/tests/mooncake_test.py, `test_a_dropped_engines_failed_write_never_lands_on_a_new_engines` fails without the fix, and the two tests after it check the reset.
`test_a_peer_that_was_silent_at_the_drop_can_be_written_to_when_it_is_back` and `test_a_dead_senders_failed_write_never_lands_on_its_successors` are expected to fail.
