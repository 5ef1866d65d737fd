# With 1,024 descriptors, light endpoints to a peer 300 ms away failed with no fault

**Status:** fixed in part: some still fail once, when hundreds begin together.

**Found by** independent testing of the core. Earlier releases have it too.

**How it showed.** 511 endpoints each made an add every 300 ms. At a round trip of 300 ms, 55 to 191 of them got `peer_failed`, again and again. At 250 ms about 100 did when the fabric was cut, though the fallback worked.

**Cause.** An endpoint counted as unheard after 200 ms, so on such a path every operation did. The node then [rationed](../../docs/scale.md#too-few-descriptors) them all as if the peer were dead, and their dials waited in line.

**Fix.** An endpoint is not unheard before its shortest lane could have answered (`Rationer::unheard_from`). In one run each, 7 failed at 300 ms, once each, against 235 failures beside it. None did at 250 ms with the fabric cut.

**Cost.** On a ration, an endpoint whose lanes are all longer than 144 ms begins to try others later, by up to 550 ms.

**What is left.** A new endpoint has measured no lane, so 200 ms is still all that it is given. At 400 ms, 114 of the 511 failed once, and all worked afterwards.

**Test.** `ARationedOrigin.DoesNotCallAFarPeerUnheardBeforeItCouldHaveAnswered` in tests/protocol/ration_test.cpp, which fails without the fix. What is left is shown by tests/known/far-peer-fails-with-1024-descriptors, which is expected to fail.
