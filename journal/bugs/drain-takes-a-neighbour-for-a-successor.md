# A drain took a node on its own host for a living sender's successor

**Status:** fixed. 0.4.0 loses those blocks too. It came back with [dialling every lane](drain-never-dials-a-local-lane.md).

**Found by** an independent model that tried to break the fixes of drains.

**How it showed.** A sender's first lane was on loopback or Docker's bridge, and another node had that port on the draining host. The sender's other lanes refused for 0.3 s, and it was cut off later. The drain exited 0 with six blocks pending.

**Cause.** The drain's reset met the neighbour, and the sender counted as replaced from then on.

**Fix.** A sender that has such lanes never counts as replaced. It is asked afresh, and is gone once half of its other lanes have refused or led elsewhere for two seconds.

**Test.** tests/scenes/drain-takes-no-neighbour-for-a-successor.
