# On a saturated node `peer_failed` takes up to 4 s

**Status:** open.

**Found by** independent testing of the core under overload.

**How it showed.** One I/O thread kept 2,000 endpoints busy, and all lanes went dark. Work from before the outage failed 3.3 to 4.1 s after the last packet.

**Cause.** Three waits for the node's own thread add up, each as long as a round of its queue: to read the last answer, to ask the next question, and to run the timer behind thousands of hopeless dials.

**What was tried.** The dials are now [paced](k19-saturated-node-fails-after-short-outage.md), and timers at the deadline are on time. The first two waits remain.
An endpoint that has not asked cannot know when its peer fell silent. To count from the arrival of its last answer, as the kernel has it, fails living peers after an outage of little over a second, which is worse.
A cure needs the endpoints of one peer to share what they hear, or a queue whose rounds are short under any load.

**Test.** tests/known/saturated-node-reports-failure-late, which is expected to fail.
