# In a rotation of the key, hundreds of endpoints get `peer_failed` late

**Status:** open. Two fixes were undone.

**Found by** independent testing of the operator's tools.

**How it showed.** A node with one thread had 500 endpoints to nodes with the other key. Half failed after more than 2.35 s, and the last after 2.5 to 2.8.

**Cause.** Each dialled every lane some 125 times a second, and each dial was a whole handshake. The limit for silent ports does not apply to one that speaks. So the thread was saturated, and waits for it do not count.

**What was tried.** Lanes whose last handshake had found another key shared a limit of 2,000 dials a second for the node. The median fell to about 2.05 s, and the last took up to 2.39.
But independent testing of that fix found that endpoints to the peers that still had the old key used the limit up. So 11 of 200 failed though their peer had had the right key for a second, which is worse than a late error.

Then such a lane was left alone for 0.75 to 1 s, but for the [scouts](../../docs/internals/protocol.md#a-lane-that-comes-back), and got no overtime once its last dial had been turned away. The last of 500 failed after 2.3 to 2.7 s, against 3.1 to 3.4 s beside it, on three cores.
With 2,000 it still took over 4.5 s, since the scouts alone fill the thread. And in one run of two, 44 endpoints failed whose peers had come back with the right key after 1.86 and 1.96 s. Without the pause none did.

A limit for each port has not been tried. It could help only where many endpoints share a peer: a lane that comes back at the last moment must be found, so each port needs several handshakes just before each deadline.

**Test.** tests/known/wrong-key-fails-late, which is expected to fail.
