# A silent flood fails many of the endpoints that a distant member opens at once

**Status:** open.

**Found by** independent testing of the core.

**How it showed.** A third host kept 3,600 silent connections on each lane of a node with 1,024 descriptors. Of 250 new endpoints of a member 150 ms away, 155 to 186 failed. At 60 ms up to half did, and in one run none.

**Cause.** [In a flood](k14-stranger-blocks-new-connections.md), only a quarter of a lane's places, here 32, are safe for openings with a voucher. The rest of the burst is hurried like the flood, and turned away before its round trip is over.

**Fix.** None has been built. Sparing every voucher would let a replay take all the places for 3 s each, and keep out near members too. The share would have to grow only while those that are spared go on to say hello.

**Test.** tests/known/flood-keeps-out-a-members-burst, which is expected to fail.
