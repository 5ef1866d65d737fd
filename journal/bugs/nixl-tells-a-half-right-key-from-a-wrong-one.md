# A NIXL agent told whether half of a key was right

**Status:** fixed in part: not against a node that has another key of that process.

**Found by** an independent model that tested what the documents admit but the known issues do not list.

**How it showed.** A put with only the upper half of its key right gave `access_denied`, and a wholly wrong one `bad_key`. So each half could be guessed alone.

**Cause.** A ticket is xored into the lower half. Any value there was taken for a ticket that had been closed.

**The first fix** let a key match only if its ticket was open or among the last 2^20 numbers. With N such tickets one guess tries N keys, and a peer can take tickets itself. That left 43 bits.

**Fix.** For a process that has yet to write, a ticket counts only if it asked for that itself, and a wrong key ends its tickets. A guess with N tickets then costs N requests. Nothing on the wire has changed. An independent model suggested it.
The keys of the last 32,768 revoked regions are no guesses, and their upper halves are not drawn again. One ticket outlasts wrong keys, which costs a bit: 63 are left.

**What is left.** A process that has one key has as few as 43 bits of the others to guess. To treat it as a stranger [failed sound writers for good](one-stale-key-fails-all-ticketed-writes.md). Mooncake shows its keys to every member, so a process that has such an engine too gains nothing.

| Not chosen | Why |
|---|---|
| To carry the ticket beside the key | A guesser can speak as a node of 0.4.0 does, and those must be served |
| To count only open tickets | It would fail writers of 0.4.0 whenever a standing ticket lapses |
| To let any wrong key end everybody's tickets | It needs no table, but one mistaken peer would starve the others |
| To tie a ticket to its endpoint | A program may ask by one endpoint and write by another |
| To know revoked keys by the filters behind `Service::keys` | A peer can search those for false positives, and each would be a free guess with all its tickets |

**Cost.** A process that gives tickets keeps up to 4 MiB for who has asked, and about 2 MiB for revoked keys. A put to a region that its session has not lately used takes the ledger's lock once more: two senders that each wrote 4 KiB to 64 regions at a time took 376 to 467 µs, against 372 to 418, in three alternating runs on three cores.
A node that sends such a process a wrong key, or a revoked grant's, before its first write has landed, may get `bad_key` for sound writes until it has taken as many tickets again as it had, and 32,768 at most. After 3 s of nothing but stale writes, 3,700 sound ones failed in 2.7 s.

With 0.4.0 at either end, two senders raced for the same pages of 64 regions, and wrote to a revoked one each time. None of 4,300 sound writes failed.

**Test.** `TicketedWrites.AGuessGainsNothing…` and the four after it, `TicketedWrites.AKeyThatIsHalfRightGetsTheAnswerOfAWrongOne`, `LedgersNumbers`, `AStrangersTickets` and `TwoWriters.APushWhoseTicketHasBeenForgottenGoesOnUnderANewOne`.
