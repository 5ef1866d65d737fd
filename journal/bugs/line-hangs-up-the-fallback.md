# A crowd hung up its sound fallback, to wait in line on a mute fabric

**Status:** fixed.

**Found by** independent testing of crowds. 0.2.1 has it too.

**How it showed.** 508 endpoints had one peer, 50 to 100 ms away. After an outage of 1 s the fallback was sound, and the fabric passed TCP's handshake and the target's opening, but not the hello.
Between 150 and 300 gave `peer_failed`, over a second after the fallback had come back. It takes 16 endpoints, and no shortage of descriptors.

**Cause.** Between connecting and the opening, a fabric dial is taken to wait in the target's backlog, if its port has just spoken to another endpoint. `Rationer::waits_in_line()` then hung up every other dial,
and so the fallback's, one round trip before that would have spoken. Each new rival on the fabric did so again.

**Fix.** The fallback's dial is spared while a fabric connection waits for its welcome, unless the target has said that it is full. There were then no failures in five runs of four outages.
Dials of other fabric lanes are still hung up, which by reading could put off a sound one in the same way; that was not shown.

**Cost.** Such an endpoint may take one more place in a backlog.

**Test.** `OneOfACrowd.KeepsDiallingTheFallbackWhileAHelloGoesUnanswered` in tests/protocol/recovery_test.cpp fails without the fix.
