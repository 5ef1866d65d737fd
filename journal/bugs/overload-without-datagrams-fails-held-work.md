# Without datagrams, an overload fails held work for living peers

**Status:** fixed in part: not if other processes of the peer's machine do answer datagrams. It was never released.

**Found by** an independent model that tested the new search on real processes.

**How it showed.** With UDP dropped, twice a link's load failed 850 of 2,663 trains. The old search failed one at most. Nodes of 0.4 answer no datagrams either.

**Cause.** A question that could never be answered began the two seconds. Held work was then released to dial, too late for a handshake and without a place.

**Fix.** If a machine answers by TCP through a queue, and has never answered a datagram, questions begin no silence there. If that queue is full, a verdict waits 7.5 s more for TCP. None failed in the same scene.

**What is left.** A process of 0.4 on a machine with newer ones is released to dial after about 1.4 s, and has only that one dial.

**Test.** `sim.fleet.NorDoesAFullLinkThatPassesNoDatagrams`.
