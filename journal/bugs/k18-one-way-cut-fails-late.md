# After a one-way cut on a full link, gets failed up to 3.8 s after their last progress

**Status:** fixed.

**Found by** independent testing of the core on congested links.

**How it showed.** An origin pulled over full links, and everything to its target was then dropped. A fifth of the failures came after more than 2.3 s.

**Cause.** Parts of replies that a full queue had dropped before the cut were retransmitted up to 1.4 s later. They completed nothing, but any byte was [a fresh answer](stale-answer-delays-peer-failed.md).

**Fix.** Bytes with no date count as of the connection's previous burst. A sender that hears nothing gets one late burst through, and no second. The latest of 80 failures now comes after 2.2 s, which is the
allowance for an answer's way back.

**Test.** `Silence.NorByPartOfAChunkOnEachLaneInTurn` in tests/protocol/peer_clock_test.cpp, which fails without the fix. `Silence.AndByBytesThatKeepComing` guards the other side.
