# After a rolling restart, notifications go to a neighbour and report `ok`

**Status:** fixed.

**Found by** an independent model that tested the core.

**How it showed.** Nodes list a private address, such as Docker's bridge, as their first lane. At the sender it leads to a neighbour. The peer restarts on its ports, and the sender resets once before it is back. Later the neighbour restarts too. The sender resets, and notifies. All 20 endpoints report `ok`, but 8 to 14 notifications go to the neighbour, which has one lane of the four given. The living peer never gets them. 5 runs of 5.

**Cause.** The endpoint adopts the lanes of the neighbour that answers the early reset. That one's restart lists all of those, so it is a whole match and is not presumed. `is_as_given` is then never asked.

**Fix.** A presumed successor's lanes serve only until the endpoint next seeks a process: at a reset, or for another's handle. Then it returns to the given ones. Learning no lanes from it was tried first, and broke peers that restart on their first port alone.

**Test.** `Succession.ANeighboursRestartIsNoMoreThePeerThanTheNeighbourWas` in tests/node/succession_test.cpp.
