# No metric counts the bytes that peers read from a node

**Status:** fixed.

**Found by** an independent model that tested the manual as a newcomer.

**How it shows.** A peer pulls 64 MiB, and the owner's largest counter of bytes is 30 kB. So `stile top` shows a server of weights as sending nothing.

**Cause.** A target counts only puts, and a lane's sent bytes are only those of the node's own operations.

**Fix.** A lane's sent bytes include the payload of its replies, whether that is copied or lent to a mover. The node keeps one counter for each lane, so a peer costs no more memory. Replies on a fallback count in `stile_fallback_sent_bytes_total` too, or they would have diluted `StileOnFallback`.
`stile top` shows them for each lane, but not for each peer.

**Test.** `test_the_bytes_that_a_peer_reads_count_as_sent` in bindings/python/tests/counts_test.py.
