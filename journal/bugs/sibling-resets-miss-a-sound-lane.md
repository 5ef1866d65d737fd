# Without datagrams, resets fail beside a lane that their siblings have found

**Status:** fixed. It was never released.

**Found by** an independent model that tested the new search on real processes.

**How it showed.** The fabric to a node of 0.4.0 was cut, and its fallback sound. Of 391 resets by nodes with 3 to 16 endpoints, 49 gave `peer_failed`.

**Cause.** A peer's endpoints share the dials that nothing has earned, since one's success is a sign to all. But a reset ends with its welcome, which was no sign. So it used the dial up and told the others nothing.

**Fix.** That welcome earns the others a dial of its lane. It puts off no deadline of work for a known process, since a path can pass only handshakes. None of 836 failed.

**Test.** `SharedWatch.LetsEveryResetFindTheOneLaneThatWorks*`.
