# A drain succeeded under the blocks of a sender whose firewall rejects

**Status:** fixed in part: not if the firewall stops the sender's datagrams too.

**Found by** an independent model that tried to break the fixes of drains. 0.4.0 has it too.

**How it showed.** A sender's host answered incoming connections with resets, and its outbox waited at a full inbox. It heard nothing for two seconds, and hung up. The drain exited 0 with six blocks pending.

**Cause.** Refusals counted as proof of death, though they had begun while the sender was still speaking.

**Fix.** A sender whose bytes arrive a quarter of a second or more after its ports began to refuse is one that cannot be told. If it has brought work, it is awaited until its sessions end. And the two seconds of refusals now count from the first refusal. They used to count from the call, so after a silence one refusal was enough.

**Not chosen.** A connection alone is no sign of life: a dead sender's can be [half open](drain-waits-for-a-dead-sender.md) for seconds.

**Cost.** Such a sender holds a drain for 40 s after it has hung up, as the manual says. A drain that is polled with a limit of zero takes one more call to find a sender dead.

**Second fix.** A firewall that reset the sender's connections as well left no bytes to hear. So a signed datagram now counts like them: the sender's answer, or its own question, which now names its process.

**What is left.** If none of the sender's datagrams gets out, or it runs 0.4.0, which sends none, it [looks just like one that has died](../a-drain-needs-a-word.md#what-cannot-be-told). [tests/known/firewall-without-datagrams-passes-for-a-death](../../tests/known/firewall-without-datagrams-passes-for-a-death) shows that, and is expected to fail.

**Test.** tests/scenes/drain-waits-for-a-rejecting-sender and drain-takes-no-firewall-for-a-death; `Maintenance.ADrainWaitsForASenderThatSpokeWhileItsPortsRefusedThoughItHangsUp` in tests/operations.
