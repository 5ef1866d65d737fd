# A node whose fabric was down could never be drained, once a sender had ended

**Status:** fixed. 0.4.0 takes 2 s.

**Found by** an independent model that tested the operator's tools.

**How it showed.** A node lost or disabled its three fabric lanes, and an idle sender exited. After 400 s the drain still said that it had not answered, though its fallback's port refused.

**Cause.** Half of a sender's lanes had to refuse, and that counted lanes which this node could not dial.

**Fix.** A lane whose own port is down does not count, unless no other is left.

**Cost.** The fallback's word then decides alone. A firewall there that refuses for a living sender, and stops its dials and datagrams too, [passes for its death](../a-drain-needs-a-word.md#what-cannot-be-told).

**What is left.** Lanes that are silent while this node's ports are up still count, since the sender may live behind them. So the drain does not end if three of four are lost further on.

**Test.** tests/scenes/drain-ends-on-the-fallback; `Maintenance.OrAllButOneAre` and `ButNotOneThatHasOnlyDisabledThatLane` in tests/operations.
