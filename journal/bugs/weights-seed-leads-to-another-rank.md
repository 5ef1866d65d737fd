# After a trainer's ranks restart, a fetch succeeds with another rank's shard

**Status:** fixed.

**Found by** an independent model that tested public reports of weight updates.

**How it showed.** Eight ranks shared a range of ports, offered shards under one name, and restarted. Of 320 fetches by their old, whole addresses, 27 succeeded with a neighbour's bytes.

**Cause.** The search removed the incarnation from each seed, so that a restarted one would do. That made the address typed text, which a node answers even on chosen ports. Only names and sizes were compared, and shards have the same.

**Fix.** A seed is asked at its address as it was given, so the transport's rule says who is a successor. A call goes on to one only after a reset, which the history showed by failing without it. All later messages go to the process that answered. The same scene now gives 0 of 80.

**Cost.** A seed on chosen ports must be looked up again after a restart, as any peer must. Its old address gives `not_found`.

**Test.** `AFetchsSeeds.AreNotSucceededByWhoeverIsGivenTheirPorts` in tests/weights/seeds_test.cpp, and the history's `restart_ranks_in_a_shared_range`.
