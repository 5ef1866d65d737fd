# A node that was short of descriptors never reached a peer that was over 125 ms away

**Status:** fixed in part: only where datagrams pass.

**Found by** independent testing of that budget.

**How it showed.** With 1,024 descriptors, 150 endpoints, a round trip of 200 ms and no fault, every endpoint got `peer_failed`, and so did every reset.

**Cause.** On a ration, lanes take turns, and a dial that had not said hello after 250 ms was hung up. That takes two round trips. It is the mistake of [k23](k23-long-lane-never-replaced.md) again.

**Fix.** TCP's connecting earns another turn, and no turn is shorter than its lane's round trip. A lane that has never been measured has 500 ms to connect, if its turn comes early in the silence, as a first dial's and a fallback's do.
[Glances](rationed-lanes-miss-a-short-outage.md) find the short lanes meanwhile, so that no longer [makes other first contacts fail](longer-first-turns-miss-the-only-lane.md).
The simulator then showed that a connection was given up after 200 ms without an answer, even if its round trip was longer. It now has its round trip.

**What is left.** With one descriptor, two seconds hold only four to seven such turns. A lane that is longer than anything known of it is missed if it does not work during its own, unless another endpoint finds it.

**Cost.** On a ration, a first contact whose first lane is dead takes 500 ms, where it took 250.

**Test.** `LongLane.IsReachedWithOneDescriptor`, `AFallbackIsReachedWithOneDescriptorBesideAShortFabric`, `AFirstContactWithOneDescriptorReachesAFarPeer` and `AndAFarFallbackThatHasNeverBeenUsed` in tests/protocol/recovery_test.cpp, which fail without the fix.
A test that was expected to fail showed what was left, until the watch.

**With the watch.** A lane that has answered a datagram earns a long turn. `ReturningLane.WithOneConnectionALongFallbackThatIsNewIsFound` requires it.
