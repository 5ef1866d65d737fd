# A cancelled push with no pages hid a restart

**Status:** fixed.

**Found by** an independent model that tried to break [the fix before it](pageless-push-misses-a-restart.md).

**How it showed.** A sender pushed pages by `host:port`, the receiver restarted, and the sender cancelled a push with only a notification. The next one succeeded at the successor, and no transfer reported the restart. The same happened with no pages at all, after a rest or if the push was abandoned.

**Cause.** One transfer carried the expected process, and it ended before anybody had answered. The feeder then took whoever answered for the process that the sender knew.

**Fix.** A feeder keeps the process that the sender presumes apart from the one that has answered. Only a transfer that ends with `peer_restarted` or `peer_failed` changes it, or pages that reach another process by that address. While the two differ, the next transfer waits for a reset, and fails unless the presumed process answers.

**What failed.** At first the feeder's presumption outranked later pages. An independent model showed that a sender which had the successor's handles was then told of the old restart, and missed the next.

**Not chosen.** To forget the expected process at an answer, and not at submission, leaves the bug whenever that answer comes between the cancellation and the next push.

**Test.** `ASenderThatGivesUp.*` and `ASenderOfPages.ExpectsTheirOwner*` in tests/transfers.
