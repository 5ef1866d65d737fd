# A dead sender with a dead lane held a drain for 48 s

**Status:** fixed. It came with [the wait for a firewalled sender](drain-takes-a-firewall-for-a-death.md), and was never released.

**Found by** an independent model that tried to break the fixes of drains.

**How it showed.** A sender was killed while one or two of its four lanes were silent. The drain waited until its sessions ended, in place of two seconds.

**Cause.** Half of the lanes must have refused for two seconds. The drain's call fails after two, and its reset counts the refusals afresh. A drain that looked before half were in again began its wait anew.

**Fix.** That wait begins anew only if the process has answered, or [a whole call has failed without those refusals](drain-takes-a-brief-refusal-for-a-death.md). The sender still counts as gone only while half refuse.

**Test.** tests/scenes/drain-ends-beside-a-dead-senders-dead-lane.
