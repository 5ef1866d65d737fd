# `peer_failed` gave each lane's error from an earlier outage

**Status:** fixed.

**Found by** an independent model that tested clients' records.

**How it showed.** A paused peer was said to refuse connections on every lane.

**Cause.** A lane's last error was kept for good, and a dial that gets no answer records none.

**Fix.** The message leaves out errors from before the peer's last answer.

**Test.** `APeerThatRestarts.AndThenFallsSilentIsNotSaidToRefuse` in tests/node.
