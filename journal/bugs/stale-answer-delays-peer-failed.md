# Old answers that a dead target's kernel retransmitted started the two seconds again

**Status:** fixed.

**Found by** independent testing of the core under network faults.

**How it showed.** The fabric lost a target's answers, the work moved to the fallback, the target died, and the fabric was mended. `peer_failed` came after 3.6 s, on an idle node.

**Cause.** Any byte on a welcomed connection was an answer as of its arrival. A target writes only when it has just heard us, but TCP may deliver that seconds later.

**Fix.** [One definition](../../docs/internals/protocol.md#the-two-seconds) of an answer, in `PeerClock`. Progress counts as of now, a report as of when the target's clock says that it was written, and other bytes as of
the connection's previous burst. Dating every answer by its *question* was rejected: a living target that took 1.1 s over each of two probes would fail. One case is left to the letter of the promise:
the first report of an era cannot be dated, and counts as of now if its probe was sent in the same silence. Late progress counts as of now too.

**Cost.** A connection whose bytes come only in single bursts, with no report and no progress, keeps a peer alive if two gaps together are under 2.2 s. It used to be each gap under 2 s.

**Tests that were changed.** The simulator's deadline checker counted bytes just as the origin did, and so could not see this. It now knows when each byte was written. It forbids failing sooner than 2 s after progress,
an answered probe's sending, or bytes that more bytes followed; and later than 2 s after anything but old bytes. It allows for a handshake at the deadline, and for the origin's delay in asking.
`Stuck.PartOfAChunkIsAnAnswer` pinned the bug, and is now `PartsOfAChunkThatKeepComingAreAnAnswer`, with the same exact deadline.
`Stuck.AnAnswerThatWaitsInOurOwnSocketIsAnAnswer` claimed that bytes waited and then read none; it now reads the answer.

**Test.** `Silence.IsNotEndedByAnOldAcknowledgementThatTcpDeliversLate` and the two that follow it in tests/protocol/peer_clock_test.cpp, which fail without the fix; and the planted bug `old-bytes-are-an-answer`.
