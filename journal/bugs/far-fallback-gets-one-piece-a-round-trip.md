# After a failover to a far fallback, a train got one piece a round trip

**Status:** fixed. It came with [the rules for lanes that trickle](new-trains-use-slow-lanes-badly.md), and was never released.

**Found by** independent testing of those rules.

**How it showed.** After a failover to an unused fallback of 100 ms and 100 Mbit/s, a train got 0.55 MB/s in place of 12, until all that was lost had been sent again. A block waited 2.4 to 3.8 s, where it had taken 0.18.

**Cause.** An untried lane beside a slow one takes one piece at a time, and a lane counted as untried until it had proved a rate. Reissues and small puts prove none.

**Fix.** A lane on which a piece's worth has arrived is no longer untried. The case then showed in none of twelve runs, against four.

**Test.** `SlowPaths.EvenIfThatWasAReissueWhichProvesNothing` in tests/protocol/slow_paths_test.cpp fails without the fix.
