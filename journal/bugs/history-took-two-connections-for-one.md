# The history took two damaged connections for one

**Status:** fixed. The test was wrong.

**Found by** the gate: a node had counted 174 damaged connections, where the history had hit 173.

**Cause.** The history knew a connection by its addresses and ports. A port can be drawn again within an episode, and both connections can be hit. That is inferred for the run that failed, which had an entry with two flips.
With only 300 ports to draw from, one episode had 132 such entries and the nodes counted 135. The rule has little slack now that few dials are spare, since nearly every hit is counted.

**Fix.** The history also counts the SYNs of entries that have been hit. An entry stands for one more connection for each, but never for more than it has flips.

**Test.** `nothing_else_is_counted_as_damage` in tests/history/checker/damage.py, which is unchanged.
