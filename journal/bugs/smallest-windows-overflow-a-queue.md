# The smallest windows can overflow a queue

**Status:** open.

**Found by** the model of a link in tests/protocol/bottleneck_test.cpp, while [admission](../admission-windows.md) was built.

**How it shows.** Sixteen nodes share a link that passes 140 packets a second and queues 200 ms. Each keeps to one contact at a time, dials are lost all the same, and live peers are failed.

**Cause.** A window is never smaller than one. So the nodes that share a link have at least two packets each on the way, and that can be more than its queue holds.

**What would cure it.** A window below one, with a pause between contacts, or grants from the receiver.

**Test.** `AnOverloadedLink.KnownIssue*` in that file.
