# A drain took one refusing port for a death, while its own fabric was down

**Status:** fixed. No release had it.

**Found by** an independent model that tried to break the fixes of drains.

**How it showed.** Firewalls had always reset Stile's port on the fallback. The agent lost its three fabric links, and its drain exited 0 after 2.1 s with six blocks pending at a living sender.

**Cause.** A fix for [another bug](drain-on-the-fallback-never-ends.md) counted only the lanes that this node could dial, so one of four became one of one.

**Fix.** That is undone. A lane that cannot be dialled counts as silent.

**Cost.** The other bug is open again.

**Test.** tests/scenes/drain-takes-no-lone-refusal-for-a-death.
