# Tickets: an abandoned write never lands on a later one

**Problem.** A Mooncake sender died while a relay held its write. Another wrote to the same bytes and got 0, and then [the old bytes landed](bugs/mooncake-dropped-engines-write-lands-late.md).
A reset needs the sender and a revocation needs the owner, and in Mooncake's API the owner hears of no request. So the target's node must decide by itself.

| Option | Why not, or why |
|---|---|
| Bar the bytes in the sender's process | It was there. It locked out sound engines, and died with the process |
| Let old bytes expire | A successor can write sooner, and a copy can be under way as the time runs out |
| A grant on its bytes for each write, which revokes overlapping ones | Right, but 120,000 ranges are 1.9 MB in 470 calls, and then [4 to 10 ms of sorting](grants.md) on an I/O thread, before the first byte. The keys are known only after the opening question, so it is a third round trip. A lone sender pays all of it. Not built |
| A grant on the hull of its bytes | Senders of interleaved slices, the usual case, would take turns |
| **A rising ticket** | Chosen. The opening question brings it, and the ranges are learnt from the puts themselves |

**Why it is right.** A write that was over before another began has the lower ticket. The target refuses a put where another writer's higher ticket has written,
and where another writer's copy is under way, so no I/O thread waits for another. A living sender takes a new ticket and sends again from where it was refused, under the same keys. A dead one cannot.
Closing a ticket is always safe, and that bounds memory: ranges are kept in two generations, and to drop the older one closes the tickets that it was kept for.

- **One sender's writes are not ordered by tickets**, since its resets already do that. Otherwise its own threads would overtake each other, and a lone sender would pay for the ranges.
- **Dropping overtaken bytes in silence** would need no repeats. But the newer write may fail half way, and the older would have said 0 for bytes that nobody wrote.
- **Starvation.** A long write whose last page others keep writing would be overtaken for ever. The first cure made its third ticket exclusive. Independent testing then found a sender on a slow link holding up everybody for 7 s,
  and for 4.7 s with no overlap at all, since forgetting had closed its tickets. Now a refused write goes on in slices, which keep their progress, and only one of 16 KiB can be exclusive.
  And pages that are written again no longer count toward the bound.
- **The ticket is in the key's low half.** One ticket must serve thousands of buffers, and a pin holds one region. The offset has too few spare bits, and a ticket for the session would need a fence before each write.
  That leaves 32 secret bits, which costs nothing here: an engine shows its keys to every admitted peer.

**Remembering the ranges**, which happens only while tickets of two writers are open. Two senders each wrote 120,000 shuffled, interleaved ranges to one peer, all on four cores of a busy machine.
Each figure is the median time of a call in one run, in ms, and every byte was checked.

| | 256 bytes | 4 KiB |
|---|---|---|
| No tickets | 148 to 203 | 625 to 855 |
| One `std::map` | 1,003 to 1,095 | 1,679 to 2,620 |
| A sorted array for each 256 KiB | 408 to 595 | 703 to 1,017 |
| **The same for each 32 KiB** | 454 to 547 | 619 to 958 |

By itself the map took 0.7 to 1.3 µs a range, and the arrays of 256 KiB 0.2 to 0.4. Smaller arrays were expected to bounce less between cores, and made no difference that could be told; they were kept for their shorter worst case.
So two senders of tiny slices got a third to a fifth of their old rate (one later pair of runs gave 79 and 436 ms). That ledger had one lock.

**A lock for each granule** replaced it. Granules are 8 KiB, and are found with no lock. An entry holds only a ticket, and a put that meets none that is still live touches nothing else that is shared.
Anything else stops every copy, and is judged as before. Milliseconds for a call of `bench/python_mooncake.py` on 32 cores with a key: the medians of three alternating runs.

| Senders, and each one's slices | One lock | For each granule | And on a quieter host: no ledger | For each granule |
|---|---|---|---|---|
| 2 of 120,000 × 256 bytes | 178, 219, 242 | 173, 152, 115 | 60, 48, 52 | 92, 86, 106 |
| 8 of 30,000 × 256 bytes | 245, 239, 275 | 86, 70, 53 | 26, 25, 26 | 41, 45, 42 |
| 2 of 20,000 × 4 KiB | 72, 56, 75 | 75, 56, 53 | 40, 39, 39 | 43, 45, 39 |
| 1 of 120,000 × 256 bytes | 55, 63, 67 | 88, 60, 53 | 49, 42, 43 | 45, 43, 44 |

The first pair of columns also differs by the move to transfers. So concurrent senders of tiny slices now get about 0.6 of the rate with no ledger, and no longer get slower as more join.
What is left is 0.3 µs a slice, probably the granule's lines moving between cores. Prefetching a granule's entries for writing while its lock was taken gave 94 to 101 ms against 98 to 108 for two senders,
and nothing for eight, so it was left out. Not tried: a writer that shows itself alive after a newer ticket was given is concurrent with that one, and their ranges need no record.

**Tests that were replaced.** They moved from mooncake_test.py to mooncake_senders_test.py, and now wait until the peer has read the held bytes, where they slept. The scenes of a dead sender and of a dropped engine fail on the old engine.

| Old | New |
|---|---|
| `test_a_dead_senders_failed_write_never_lands_on_its_successors` (expected to fail) | `test_a_dead_senders_write_never_lands_on_its_successors`, also with the write still under way, so that it cannot have expired |
| `test_a_dropped_engines_failed_write_never_lands_on_a_new_engines`, which asserted the lock-out; `test_a_peer_that_was_silent_at_the_drop_can_be_written_to_when_it_is_back` (expected to fail) | `test_a_dropped_engines_write_neither_bars_a_new_engines_nor_lands_on_it` |
| `test_a_drop_waits_out_a_short_outage_and_does_not_bar_the_next_engine`; `test_an_interrupt_in_a_drop_does_not_bar_the_next_engine` | `test_a_drop_waits_out_a_short_outage_even_if_interrupted`. The bytes are delivered before any later write, so that no ticket can hide a missing reset |
| `test_a_peer_that_answers_as_an_engine_is_dropped_shuts_out_its_write`; `test_writes_that_a_drop_cancels_do_not_bar_the_next_engine` | The same names. The first delivers early too, and the second checks memory |
