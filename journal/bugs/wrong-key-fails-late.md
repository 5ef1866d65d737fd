# In a rotation of the key, hundreds of endpoints get `peer_failed` late

**Status:** open. A fix was undone.

**Found by** independent testing of the operator's tools.

**How it showed.** A node with one thread had 500 endpoints to nodes with the other key. Half failed after more than 2.35 s, and the last after 2.5 to 2.8.

**Cause.** Each dialled every lane some 125 times a second, and each dial was a whole handshake. The limit for silent ports does not apply to one that speaks. So the thread was saturated, and waits for it do not count.

**What was tried.** Lanes whose last handshake had found another key shared a limit of 2,000 dials a second for the node. The median fell to about 2.05 s, and the last took up to 2.39.
But independent testing of that fix found that endpoints to the peers that still had the old key used the limit up. So 11 of 200 failed though their peer had had the right key for a second, which is worse than a late error.
A limit for each port, lifted by any handshake that succeeds there, has not been tried.

**Test.** tests/known/wrong-key-fails-late, which is expected to fail.
