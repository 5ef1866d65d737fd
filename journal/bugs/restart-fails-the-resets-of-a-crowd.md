# After a peer restarted, thousands of endpoints' resets failed

**Status:** fixed in part: no reset fails, but outcomes are late, and [a few are `peer_failed`](crowd-fails-a-restarted-peer.md).

**Found by** an independent model that tested stress.

**How it showed.** Of 10,000 busy endpoints, 1,500 to 4,600 got `peer_failed` from their resets.

**Cause.** Each reset added a debt to the same dead process. Beyond 256 those were owed to every process, so the successor cut off all the sender's sessions at each hello. Each reset also finished a handshake on every lane.

**Fix.** The node keeps one debt for each of 256 processes, and a reset follows [one schedule](../one-dial-schedule.md). No reset then failed. Each endpoint still meets the successor by itself, so the last outcome took 6.3 s, and 11 operations got `peer_failed` in place of `peer_restarted`.

**Test.** `Debts.ACrowdsToOneProcessAreOwedToNoOther` in tests/protocol.
