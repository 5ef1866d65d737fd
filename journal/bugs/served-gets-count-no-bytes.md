# No metric counts the bytes that peers read from a node

**Status:** open.

**Found by** an independent model that tested the manual as a newcomer.

**How it shows.** A peer pulls 64 MiB, and the owner's largest counter of bytes is 30 kB. So `stile top` shows a server of weights as sending nothing.

**Cause.** A target counts only puts, and a lane's sent bytes are only those of the node's own operations.

**Fix.** None was tried. The payload of replies should be counted for each lane.

**Test.** `test_the_bytes_that_a_peer_reads_count_as_sent` in bindings/python/tests/known_counts_test.py, which is expected to fail.
