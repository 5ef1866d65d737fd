# A worker that changes its weights after `wait()` spoils the fetch of the worker behind it

**Status:** fixed.

**Found by** an independent model that tested what the documents admit but the known issues do not list.

**How it showed.** Two workers fetched half a second apart, and each halved its tensor once its own fetch had succeeded. The second succeeded with 5 to 24% of its numbers halved.

**Cause.** A fetch goes on serving after it has succeeded, and nothing compared the bytes with the offer's.

**Fix.** [Each chunk has a digest](../weights-that-change.md), and one that differs is read again from further up. Those digests come from the relay too, so at the end the receiver checks them all against the one that its seed gave. A fetch that has succeeded may now change its tensors: it stops serving once a peer has met the change.

At first its `close()` then gave an error. But that came only if a peer happened to read, so it would have failed a sound server at random.

**Cost.** One pass over the tensors at each node ([the times](../weights-by-content.md#cost)).

**Test.** `AFetch.GoesAroundARelayWhoseTensorsHaveChanged` in tests/weights/weights_test.cpp, tests/weights/false_relay_test.cpp, and the history's `change_a_relays_tensors`.
