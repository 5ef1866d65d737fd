# After a minute of rest, a notification by `host:port` went to another process with no error

**Status:** fixed.

**Found by** an independent model that tested what the documents admit but the known issues do not list.

**How it showed.** The peer was killed, and another process got its port. A push with no pages gave `peer_restarted` after 5 s, but succeeded at the newcomer after 65.

**Cause.** An idle feeder lapses after a minute, and took with it who had answered.

**Fix.** The dispatcher keeps that process for each address that names none, and the next feeder expects it.

**Cost.** About 150 bytes for each such address. Past 65,536 the oldest is forgotten, and its next transfer is a first contact again.

**Test.** `AnIdleSender.HearsOnceThatAnotherProcessHasItsPeersAddress` in tests/transfers.
