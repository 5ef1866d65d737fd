# A NIXL agent told whether half of a key was right

**Status:** fixed.

**Found by** an independent model that tested what the documents admit but the known issues do not list.

**How it showed.** A put with only the upper half of its key right gave `access_denied`, and a wholly wrong one `bad_key`. So each half could be guessed alone.

**Cause.** A ticket is xored into the lower half. Any value there was taken for a ticket that had been closed.

**The first fix** let a key match only if its ticket was open or among the last 2^20 numbers. With N such tickets one guess tries N keys, and a peer can take tickets itself. That left 43 bits.

**Fix.** A ticket counts only for the process that asked for it, and a wrong key makes the target forget that process's tickets. A guess with N tickets then costs N requests. Nothing on the wire has changed. An independent model suggested it.
Sound writers are spared in three ways. The keys of the last 32,768 revoked regions are no guesses, and their upper halves are not drawn again. A session keeps the last four regions that it has found. And a writer that gets `bad_key` under a ticket tries once more under a new one.

| Not chosen | Why |
|---|---|
| To carry the ticket beside the key | A guesser can speak as a node of 0.4.0 does, and those must be served |
| To count only open tickets | It would fail writers of 0.4.0 whenever a standing ticket lapses |
| To let any wrong key end everybody's tickets | It needs no table, but one mistaken peer would starve the others |
| To tie a ticket to its endpoint | A program may ask by one endpoint and write by another |
| To know revoked keys by the filters behind `Service::keys` | A peer can search those for false positives, and each would be a free guess with all its tickets |

**Cost.** A process that gives tickets keeps up to 4 MiB for who has asked, and about 2 MiB for revoked keys. A put to a region that its session has not lately used takes the ledger's lock once more: two senders that each wrote 4 KiB to 64 regions at a time took 376 to 467 µs, against 372 to 418, in three alternating runs on three cores.
A node that sends such a process a wrong key, or a revoked grant's, may get `bad_key` for a ticketed write that is under way. If it is of 0.4.0, that write fails. NIXL and Mooncake send no such keys, but for a region that was revoked over 32,768 revocations ago.

With 0.4.0 at either end, two senders raced for the same pages of 64 regions, and wrote to a revoked one each time. None of 4,300 sound writes failed.

**Test.** `TicketedWrites.AGuessGainsNothing…` and the three after it, `TicketedWrites.AKeyThatIsHalfRightGetsTheAnswerOfAWrongOne`, `LedgersNumbers` and `TwoWriters.APushWhoseTicketHasBeenForgottenGoesOnUnderANewOne`.
