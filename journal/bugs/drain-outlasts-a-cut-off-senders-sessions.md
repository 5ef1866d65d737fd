# A drain succeeded once a cut-off sender's sessions were forgotten

**Status:** fixed in part: only if the sender's datagrams still arrive.

**Found by** a model that read the drain's rules, while it fixed other bugs of drains.

**How it showed.** An outbox with a deadline of two minutes heard nothing from its receiver, and hung up. Its sessions were forgotten 40 to 50 s later, and the drain exited 0 with six blocks pending.

**Cause.** The end of its sessions counted as the sender's, though it was still asking after the receiver by datagram.

**Fix.** A question names its process. A sender that has brought work, and asks while it has no connection, is awaited for 40 s from then.

**What is left.** If nothing of it arrives after its hang-up, it [looks just like one that has exited](../a-drain-needs-a-word.md#what-cannot-be-told). [tests/known/long-silence-passes-for-an-exit](../../tests/known/long-silence-passes-for-an-exit) shows that, and is expected to fail.

**Test.** tests/scenes/drain-waits-through-a-long-cut.
