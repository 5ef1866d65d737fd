# A NIXL agent told whether half of a key was right

**Status:** fixed in part: a key has at least 43 bits to guess, and not 64.

**Found by** an independent model that tested what the documents admit but the known issues do not list.

**How it showed.** A put with only the upper half of its key right gave `access_denied`, and a wholly wrong one `bad_key`. So each half could be guessed alone.

**Cause.** A ticket is xored into the lower half. Any value there was taken for a ticket that had been closed.

**Fix.** A key matches only if its ticket was given, and is open or among the last 2^20 numbers. Any other is a wrong key, for every operation. A writer that gets `bad_key` under a ticket tries once more under a new one, since its own may have been forgotten while it was held up.

**Why not 64.** With N tickets that count, N keys in 2^64 match, and a peer can take tickets itself. To carry the ticket beside the key would end that only once the old form is refused, since a guesser can speak as a node of 0.4.0 does. Those must still be served.

**Not chosen.** To count every ticket that was ever given passes the reproducer, but 2^32 requests bring the bug back. To count only open ones would fail writers of 0.4.0 whenever a standing ticket lapses.

**Cost.** In three alternating runs of `bench/python_nixl_senders.py` on four busy cores, a write of 512 pages of 1 KiB took 626 to 688 µs, against 615 to 663. One of 32 pages of 64 KiB took 517 to 553, against 560 to 603. A ticketed write to memory that has been deregistered is sent twice before it fails. A writer of 0.4.0 whose ticket has lapsed, and is over 2^20 numbers old, gets `bad_key` where it would have tried again.

**Test.** `TicketedWrites.AKeyThatIsHalfRightGetsTheAnswerOfAWrongOne`, `LedgersNumbers.AreKnownOnlyIfTheyHaveBeenGivenAndAreOpenOrRecent` and `TwoWriters.APushWhoseTicketHasBeenForgottenGoesOnUnderANewOne`. What is left would take 2^43 puts to show.
