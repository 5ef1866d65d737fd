# A polled drain succeeded under a latecomer's blocks

**Status:** fixed in part: for every sender that can be dialled.

**Found by** an independent model that tried to break [a fix of drains](drain-takes-a-hang-up-for-an-end.md).

**How it showed.** While a drain waited only for latecomers, a new outbox met the full inbox. `stile drain --for 0s` said three times that it had work. The way to that sender was then cut, it hung up, and the next drain exited 0 with eight blocks pending.

**Cause.** Such a sender was let go once it hung up, unless it had been busy in three answers. So the absence of answers counted as evidence, and how many there were depended on how the drain was called.

**Fix.** Answers are not counted. A sender that has brought work, or has ever answered, is awaited until it says that it has none or is shown to be gone, whenever it came. To come near the end only spares it [the two seconds](busy-clients-keep-a-drain-from-ending.md) for which its ports must otherwise refuse.

**Not chosen.** An answer could say whether the sender has work or is only settling. But a sender may be cut off before it is first asked, 0.4.0 would not say, and the clients of that other bug do have work.

**What failed.** At first every latecomer with silent ports was awaited for 40 s. An independent model that tried to break the fix showed that a health check from behind a firewall that drops then kept a drain from ever ending. So once one sender has been asked in vain for that long, others of its host count as senders that cannot be dialled (`AMuteSender.IsNotAwaitedNearTheEnd*`).

**Cost.** A client that has answered, and whose ports are silent after it has exited, holds a drain for 40 s whenever it came. So does the first of each host that never answers. A call with a limit of zero cannot succeed if it is the first to see a client that brought work, since that has to be dialled.

**What is left.** A sender on such a host, or one that listens only on another host's loopback, cannot be asked, and its exit looks just like its giving up a silent connection. If it first connects when the drain waits only for latecomers that have hung up, it is let go once it hangs up. Otherwise a health check with default settings would keep every drain from ending. Beside such a check a drain takes 90 s, as it did. To tell the two apart takes a new frame.

**Test.** tests/scenes/polled-drain-waits-for-a-latecomer; `ADrainNearItsEnd.WaitsFor*` and `AndFor*` in tests/operations. What is left is [tests/known/drain-lets-an-undialable-latecomer-go](../../tests/known/drain-lets-an-undialable-latecomer-go), which is expected to fail.
