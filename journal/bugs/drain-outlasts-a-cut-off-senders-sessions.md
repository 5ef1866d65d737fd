# A drain succeeded once a cut-off sender's sessions were forgotten

**Status:** fixed in part: only if one of the sender's questions reaches the drain.

**Found by** a model that read the drain's rules, while it fixed other bugs of drains.

**How it showed.** An outbox with a deadline of two minutes heard nothing from its receiver, and hung up. Its sessions were forgotten 40 to 50 s later, and the drain exited 0 with six blocks pending.

**Cause.** The end of its sessions counted as the sender's, though it was still asking after the receiver by datagram.

**Fix.** A question names its process. A sender that has brought work, and asks while it has no connection, is awaited for 40 s from then.

**Second fix.** An independent model that tried to break the fixes of drains showed that those 40 s were a guess too: a sender that was wholly cut off after its questions was still let go. Now one that asks a quarter of a second or more after its hang-up is awaited until it connects again, says goodbye, or its ports refuse.

**Cost.** If it ends while it is cut off, and its ports cannot refuse, the drain never ends.

**What is left.** If no question arrives after its hang-up while the node drains, it [looks just like one that has exited](../a-drain-needs-a-word.md#what-cannot-be-told). [tests/known/long-silence-passes-for-an-exit](../../tests/known/long-silence-passes-for-an-exit) shows that, and is expected to fail.

**Test.** tests/scenes/drain-waits-through-a-long-cut and drain-waits-for-a-sender-that-asked-after-it.
