# A polled drain succeeded under a latecomer's blocks

**Status:** fixed.

**Found by** an independent model that tried to break [a fix of drains](drain-takes-a-hang-up-for-an-end.md).

**How it showed.** While a drain waited only for latecomers, a new outbox met the full inbox. `stile drain --for 0s` said three times that it had work. The way to that sender was then cut, it hung up, and the next drain exited 0 with eight blocks pending.

**Cause.** Such a sender was let go once it hung up, unless it had been busy in three answers. So the absence of answers counted as evidence, and how many there were depended on how the drain was called.

**Fix.** Answers are not counted. A sender that has brought work, or has ever answered, is awaited until it says that it has none or is shown to be gone, whenever it came.

**Not chosen.** An answer could say whether the sender has work or is only settling. But a sender may be cut off before it is first asked, 0.4.0 would not say, and the clients of that other bug do have work.

**What failed.** At first every latecomer with silent ports was awaited for 40 s. An independent model that tried to break the fix showed that a health check from behind a firewall that drops then kept a drain from ever ending. So once one sender had been asked in vain for that long, others of its host counted as senders that cannot be dialled. And those were let go once they hung up, if they had come near the end. That lost eight blocks of a sender on the default lanes.

**Second fix.** When a sender came no longer matters if it has brought work. A client that exits [says goodbye](../a-drain-needs-a-word.md), and one that only hangs up is awaited.

**Cost.** A call with a limit of zero cannot succeed if it is the first to see a client that brought work and said no goodbye, since that has to be dialled.

**Test.** tests/scenes/polled-drain-waits-for-a-latecomer and drain-waits-for-an-undialable-latecomer; `ADrainNearItsEnd.WaitsFor*`, `AndFor*` and `AMuteSender.IsAwaitedThoughAnotherOfItsHostHasBeenInVain` in tests/operations.
