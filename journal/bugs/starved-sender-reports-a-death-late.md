# A sender that was short of CPU reported a dead peer seconds late

**Status:** fixed.

**Found by** an independent model that tested stress.

**How it showed.** With a tenth of a core, `peer_failed` took 9.8 s.

**Cause.** Every absence from the core was excused, though the node had had dozens of turns to ask.

**Fix.** One silence excuses at most 24 times its longest absence. A single stop of any length is still excused whole. In the protocol's rig, timers that are 50 ms late now fail a dead peer after 3.2 s, where they took 7. Twelve turns would do for one dial, but an existing test keeps a dial waiting for 3 s.

**Test.** `Overloaded.IfItIsStarvedItHasTwoDozenMoreTurnsToAskAndNoMore` and `.AndALongStopAfterThoseIsStillExcused` in tests/protocol. They replace `.TimeForWhichItWasStarvedDoesNotCountAgainstThePeer`, which asserted the bug.
