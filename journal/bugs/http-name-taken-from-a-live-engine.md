# An engine with another cluster key took the HTTP name of one that lived

**Status:** fixed. It was in no release.

**Found by** an independent model that tested Mooncake's HTTP metadata.

**How it showed.** The second engine's `initialize` gave 0. The holder then gave its name up for good, and every sender of the right cluster got -1. No byte was wrong.

**Cause.** Any `peer_failed` that was not silence counted as the holder's death. A refused key is one, and so are another version, a missing route and a lack of descriptors.

**Fix.** Death needs evidence: each lane refuses connections, or leads to another process. Otherwise `initialize` gives -1, with the cause and the key to delete. To except only the refused key would have left the other causes.

**Test.** `test_a_holder_that_refuses_our_key_is_not_succeeded`, in bindings/python/tests/mooncake_http_test.py.
