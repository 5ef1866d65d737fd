# A worker on the default lanes is told that no seed has the version, though its seed offers it

**Status:** fixed.

**Found by** an independent model that tested the manual as a newcomer.

**How it showed.** The trainer was on another host, and the worker was `stile.Node()`. Its fetch waited for the whole timeout, and raised `NotFound`.

**Cause.** An answer was a new call to the address that the asker advertises, which was loopback. No answer was taken for no offer.

**Fix.** A seed reports its offer in the result of the asker's own call. If it has the offer and no answer ever comes, the fetch gives `peer_failed`, and says that this node cannot be dialled, and whether it listens only on loopback. `not_found` now quotes what each seed said.

Refusing at once was rejected, since a seed on the same host can dial loopback whatever its own address is.

**Cost.** The error still takes the whole timeout, and such a worker still costs those behind it about a second.

**Test.** `AFetchsSeeds.AreNotSaidToLackAnOfferIfTheyCannotDialIt` in tests/weights/seeds_test.cpp.
