# A drain does not end on a node whose fabric is down, if a sender has just ended

**Status:** open. 0.4.0 takes 2 s.

**Found by** an independent model that tested the operator's tools.

**How it showed.** A node lost or disabled its three fabric lanes, and an idle sender exited. After 400 s the drain still said that it had not answered, though its fallback's port refused.

**Cause.** Half of a sender's lanes must refuse, and that counts lanes which this node cannot dial.

**Tried, and undone.** A lane whose own port was down did not count. The fallback's word then decided alone, and that [lost a living sender's blocks](drain-takes-a-lone-refusal-for-a-death.md).

**Not chosen.** To count so only for a sender that has hung up itself, or has had a connection by the fallback. The one here has done neither: its only connection went with the fabric. So the drain gets the same packets from both senders, and not to lose work comes first.

**A way round.** Begin the drain before the sender exits, or once its session is forgotten, a minute after.

**Test.** [tests/known/drain-on-the-fallback-never-ends](../../tests/known/drain-on-the-fallback-never-ends), which is expected to fail.
