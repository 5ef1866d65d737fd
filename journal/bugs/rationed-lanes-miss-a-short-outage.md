# With 511 endpoints and 1,024 descriptors, an outage of 1.4 s fails most of them if one lane comes back first

**Status:** fixed in part: only where datagrams pass.

**Found by** independent testing of the fixes to deadlines and descriptors.

**How it showed.** An origin had 511 busy endpoints on a short network. All links went dark, and one was back after 1.4 s.
In four such outages, 1,160 to 1,685 of 2,044 chances ended in `peer_failed`, in four runs of four. With 16,000 descriptors none did.
It begins at about 1.2 s. With all lanes back none failed at 1.53 s, and 200 endpoints held at 1.75 s.
The code before [descriptors were rationed](stuck-endpoints-take-all-descriptors.md) failed as many.

**Cause.** Each of those endpoints has one connection while it hears nothing, and each dial had 250 ms, however short its lane was known to be. Every third turn was the fallback's.
So a given fabric lane was tried every 1.1 s, and on a wide fabric some were never tried at all.

**Fix.** Most turns are now [glances](../../docs/internals/descriptors.md#too-few-descriptors) of a round trip and 4 ms, and near the deadline all are. Endpoints [share what they find](paced-rivals-miss-a-returning-lane.md) at a port.
None of the 511 now fails after 1.4 s, nor after 1.92 s.

**What is left.** One descriptor tries one lane at a time, and a try takes a round trip. So an endpoint that gets no news needs a round of glances beyond what promise 6 excuses: about 20 ms with four short lanes, and 0.5 s at 90 ms.
No schedule can do without that round. It would take a question that needs no descriptor, such as a datagram that the target answers.

**Cost.** An endpoint on a ration dials some 20 times a second while it hears nothing, where it dialled 4 times. A node still sends a silent port only 500 dials a second.

**Test.** `OutageTimed.IsOutlivedByEndpointsThatHaveOneDescriptorEach` in tests/ports/outage_test.cpp, and `ReturningLane.IsFoundWithOneConnectionIfThereIsTimeToTryEachLane` and `WideFabric.*` in tests/protocol/recovery_test.cpp,
which fail without the fix. The simulator's `rationed` and `eclipse` weathers have rations. A test that was expected to fail showed what was left, until the watch.

**With the watch.** That datagram now exists, and asks every lane at once. `ReturningLane.WithOneConnectionItNeedsOnlyTwoRoundTrips` requires what the known issue's test showed to be missing. Without datagrams, each lane is tried before the peer fails (`WideFabric.HasEveryLaneTriedWithOneDescriptor`), but one that returns after its try is missed.
