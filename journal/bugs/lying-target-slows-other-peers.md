# One lying target slowed an origin's work with every other peer a thousandfold

**Status:** fixed.

**Found by** independent testing of security.

**How it showed.** A member with one put outstanding repeated a well-formed acknowledgement, with a lane report, on 16 lanes. The origin's
fetch-adds to an honest peer fell from 15,000 a second to 5.

**Cause.** Nothing bounded how much a target could say. Each of the 3,640 reports in one read had every lane judged against every other, under
the endpoint's lock, for which the other I/O threads waited.

**Fix.** A connection may bring 256 frames, and four more for each operation, probe or tick of its endpoint. One more is refused as malformed, and the
lane is dialled again with the usual backoff. That covers repeated results and replies too. Of the reports in one read that answer no probe,
only eight are judged by. Beside the same liar, on four cores, fetch-adds now go at over half their rate, and none takes 10 ms. What is left is the redialling.

**Cost.** An honest target that exceeded the bound would lose a connection, and no work.

**Test.** `OriginAck.AFloodThatNothingAskedForEndsItsConnectionWhateverItsFrames` in tests/protocol/origin_frames_test.cpp, which fails without the fix.
