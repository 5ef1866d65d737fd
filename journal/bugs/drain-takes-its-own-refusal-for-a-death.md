# A drain took its own host's refusal for a sender's death

**Status:** fixed.

**Found by** an independent model that tried to break the fixes of drains. 0.4.0 has it too.

**How it showed.** A sender on another host had one real lane, and one on 127.0.0.1 or on Docker's bridge, whose address both hosts had. It heard nothing for two seconds, and hung up. The drain exited 0 with six blocks pending.

**Cause.** The drain dialled the second lane on its own host, which refused. That was half of the sender's ports.

**Fix.** For a sender whose connections come from another host, a drain does not count the refusals of lanes whose addresses are its own host's, unless all are. [At first it left those lanes out](drain-never-dials-a-local-lane.md).

**Test.** tests/scenes/drain-waits-for-a-sender-with-a-local-lane.
