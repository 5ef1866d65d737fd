# With 1,024 descriptors, light endpoints to a peer 300 ms away failed with no fault

**Status:** fixed in part: they still fail if the round trip is over 500 ms.

**Found by** independent testing of the core. Earlier releases have it too.

**How it showed.** 511 endpoints each made an add every 300 ms. At a round trip of 300 ms, 55 to 191 of them got `peer_failed`, again and again. At 250 ms about 100 did when the fabric was cut, though the fallback worked.

**Cause.** An endpoint counted as unheard after 200 ms, so on such a path every operation did. The node then [rationed](../../docs/internals/descriptors.md#too-few-descriptors) them all as if the peer were dead, and their dials waited in line.

**Fix.** An endpoint is not unheard before its shortest lane could have answered (`Rationer::unheard_from`). In one run each, 7 failed at 300 ms, once each, against 235 failures beside it. None did at 250 ms with the fabric cut.

A new endpoint has measured no lane, so it still gets only 200 ms, and at 400 ms about 150 of the 511 failed once. A trace of their dials showed two causes.
When the ration fell from two connections to one, the older was hung up, though it was about to bring the first answer. Now those that have not connected go first.
And a port that had just answered another endpoint was given only 250 ms to connect. Until the peer has been met it now has 500. None failed in five runs at 400 ms, nor in one each at 450 and 480.

**Cost.** On a ration, an endpoint whose lanes are all longer than 144 ms begins to try others later, by up to 550 ms. A first contact may spend 250 ms more on a port that has answered and then gone again.

**What is left.** On a ration, TCP is given [at most 500 ms](rationed-dials-never-reach-far-peer.md) to connect, since the other lanes must be tried too. At 530 ms all 511 fail, and with enough descriptors none does.

**Test.** `AnOriginWithFewDescriptors.DoesNotCallAFarPeerUnheardBeforeItCouldHaveAnswered` and `FewDescriptorsFirstContact.*` in tests/protocol/few_descriptors_test.cpp, which fail without the fixes.

**In 0.4.** No endpoint fails while its peer [answers another](../one-search-for-a-peer.md) of the same node, and tests/scenes/few-descriptors-reach-a-far-peer requires that. `LongLane.KnownIssueWithOneConnectionAndNoSiblingAFartherPeerIsMissed` shows what is left. [The old scenes](../requiring-the-old-scenes.md) has the method.
