# After a quiet minute, a Mooncake sender forgets its peer's late lanes, and one card's failure cuts it off

**Status:** fixed.

**Found by** an independent model that tested Mooncake and names.

**How it showed.** A peer starts with one card up, and a sender uses it. Its other three get their addresses later, and carry that sender's writes. The pair is then idle for 60 s. The first card fails. Every write and `send_probe` gives -1. 3 runs of 3.

**Cause.** The peer's record keeps the address of the last search, and a sound peer is never searched for again. Only the endpoint learns the new lanes, and it is closed after a minute. Its successor is made from the old address, of one lane. So is each later search.

**Fix.** The node keeps what its endpoints have learnt, by process and given address, for the last 4,096. A later endpoint takes that up if the given lanes do not answer.

**Test.** `LearntLanesOutlastTheirEndpoint` in tests/node/succession_test.cpp.
