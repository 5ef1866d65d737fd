# An endpoint forgets the lanes that it was given, and then cannot reach a live peer

**Status:** fixed.

**Found by** an independent model that tested clients' records.

**How it showed.** An endpoint has its peer's whole address of four lanes. The peer restarts with only its first, and the endpoint is reset. Later it restarts with all four on the old ports, while the first is down. No other node is involved. `peer_failed` after every reset, naming only lane 0. 4 runs of 4. Randomized restarts showed the same for outboxes, and when the middle run kept only its first port. If the third run lists its lanes in another order, no lane need be down.

**Cause.** A successor's lanes replace the endpoint's. The given ones are never dialled again, even once that successor is lost, and `sought` no longer offers them for matching.

**Fix.** Once a successor has been silent for 100 ms, the endpoint dials the given lanes beside the learnt ones, and asks at each as a new endpoint would. The next handshake narrows them again.

**Test.** `ThePeerIsReachedAtTheGivenLanesAfterARunWithFewer` in tests/node/succession_test.cpp.
