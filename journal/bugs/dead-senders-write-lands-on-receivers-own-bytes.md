# A dead sender's write lands on what its receiver has put there since

**Status:** open.

**Found by** the fix for [a failed write](x04-failed-write-lands-on-receivers-own-bytes.md), which left it.

**How it shows.** The network holds a Mooncake write, and its sender is killed. The receiver fills the page itself, and the write then lands. An interrupt, or closing a NIXL agent, does not wait for the write either.

**Cause.** A write is good until its lease ends, a few seconds later. Neither API tells the receiving engine that its program has reused the bytes.

**Fix.** None is possible for a sender that has died: the receiver sees what it would of a slow one. It must unregister the buffer first. No fix was tried for interrupts and closing, which would then take seconds.

**Test.** tests/known/dead-senders-write-lands-late.
