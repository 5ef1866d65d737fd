# One flap fired `StilePortDown`, if the work ended before the lane was back

**Status:** fixed.

**Found by** independent testing of the alert rules.

**How it showed.** A lane was killed for a second as a burst ended. Both ends showed it `down` for as long as they were idle, and
the alert fired after five minutes.

**Cause.** Idle lanes are not probed, so a state is the last one known. The rule waited five minutes as if it were fresh.
`StileLaneSlow` and `stile top` read the same states.

**Fix.** After three minutes without work for a peer, its lanes are shown as `idle` or `up`, at both ends. That is for each peer,
so it also holds on a node that is busy with others. Both rules also pass over a node that has done no work for four minutes,
which covers nodes of earlier releases.

**Cost.** A path that is really dead fires nothing while work comes less often than every three minutes. `StileLinkDown` needs no
work.

**Test.** `ASlowLane.IsNotShownSoForEverWithoutWorkNorIsADeadOne` and `AnInboundLaneThatIsDown.*` in tests/node, and "a state that
is left over from the last work is no alert" in tests/operations/alerts_test.yml. Each fails without its part of the fix.
