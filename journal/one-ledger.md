# One ledger for every write into an engine's memory

**Problem.** [Tickets](tickets.md) kept a dead Mooncake sender's write off later writes. It still [landed on a later NIXL WRITE, and on the receiver's own READ](bugs/dead-senders-write-destroys-confirmed-transfer.md).
A Mooncake write gets its ticket with the question that it must ask anyway. A NIXL write asks nothing, and a short one carries its notification too.

## NIXL's writes

| Option | Why not, or why |
|---|---|
| A ticket for each write, as in Mooncake | Right, and a prototype held. But a short write with a notification takes three round trips, where it took one. Kept for writes of over 8 MiB |
| Ask in the same flight as the bytes | Wrong. The network can hold the question too, and the dead writer then gets the newest ticket |
| Ask ahead of time, and use that ticket as any other | Wrong. The living writer's ticket may be older than the dead one's |
| Order by the leases' clock readings | It would cover old senders too. But every write would be recorded always, and it puts the ledger into the protocol. Not built |
| **A standing ticket** | Chosen |

**Why it is right.** A ticket proves that its writer lived when it was given. A standing ticket's bytes are recorded under a *stamp*, a number newer than every ticket given before they land.
A dead writer's tickets were all given before the later write began, so they are older than its stamp, and are refused there. The age of the living writer's ticket plays no part.
A stamp is taken anew if a ticket is given during a copy, since the same copy may go on with a later write's bytes.

**What it costs** is false refusals: a writer is refused wherever another has written since its ticket was given, though that write is long over. So the ticket is renewed behind a push once it is 10 ms old, and is not used after a second.
After a refusal each push asks first for a second, so senders that take turns at one page resend once a second and not every time. Those three numbers, and the 8 MiB, were chosen and not measured.

## The receiver's own pulls

| Option | Why not, or why |
|---|---|
| Close every ticket when a pull starts | Steady pulls would starve every long write, though to other pages. Not built |
| **Record each batch under a stamp before it is asked for** | Chosen. It waits for a peer's copy that is under way there, as into a GPU. With no ticket open it records nothing, so an engine that only reads pays a lock for each MiB |

This is in `Transfers`, so neither API has a line for it.

At first a pull ignored exclusive tickets, on the guess that only a racy program would care. An independent model then kept READing into some bytes while a peer 10 ms away wrote them, as a two-way benchmark does. That WRITE was refused 250 times, and failed after 37 s. Pulls now wait for an exclusive write, as other writers do.

## Two mappings of one file

To refuse the second registration would break programs that work today. So a byte of a shared file is recorded at a hash of its device and inode, plus its offset, where no address lies.
That holds from the first mapping on, so nothing has to be moved when a second comes. Two files that collide only cause a refusal, which is repeated. Each registration asks the kernel once more about its mappings: 40,000 take 0.31 s of CPU against 0.28 in private memory, and 0.52 against 0.26 in shared, in one run.
The table was first a vector that each registration copied, so that copies needed no lock. An independent model registered 40,000 buffers in one shared mapping, which took 13 s of CPU against 0.26 before. It is now a tree, and a copy remembers the stretch that it last looked up.
An entry of about 64 bytes stays after its deregistration, until those addresses are registered again.

### Between processes

Two processes that map one file have two ledgers, and [are not ordered](bugs/two-mappings-of-one-file.md). The one that gets the late write sees just what it would if the other had written nothing. So any cure needs state that they share.

| Cure | Why not |
|---|---|
| Lock the file's range at registration, and refuse a second process | Ranks that share a pool each register all of it, and write different ranges. They are sound, and would stop |
| Lock a range while it is written | The late write comes after the good one has ended and unlocked. And a page that one rank filled may rightly go to another next |
| Keep that lock for a whole lease | Right, while its process lives. But the kernel keeps a file's locks in a list: to take 512, 4,096 and 16,384 on shuffled pages took 3, 25 and 307 µs each, and a lease sees many more. A page that goes to another rank would wait 2 s, and for ever behind a paused one |
| One ledger for the host, in shared memory | Its trees and locks would have to survive a process that dies in them, and one that is paused there would stop the others' I/O threads |
| A shared table of when each 4 KiB was last written | It needs no lock. But ranks that write neighbouring slices would keep refusing each other, and it does not show a copy that is under way |
| A shared log for each process, which the others enter in their ledgers under a stamp | The best, and designed but not built. Each logs a range before it reads the others' logs, so of two at once one sees the other. A reader that has been lapped closes its tickets, which is always safe |

The log still has three gaps. A neighbour that laps it within a round trip, as tiny pages can, starves a distant sender. No ticket can be exclusive across processes, so writers that race for the same bytes can starve too. And processes of different users or containers have no place to meet.
The first two would fail programs that are sound today.

## Earlier agents

They write with the region's plain key, so that still works, outside the ledger. One bit of the metadata's edition says that an agent gives tickets, and an earlier reader sees only a larger edition.
WRITEs, READs, notifications and serialized lists were run both ways against d1fd20d7.

## Cost

Microseconds from `transfer` to `DONE`, with a notification: shuffled pages of a pool of 32 MiB for each sender, between processes on loopback, with a key. Each run gives the median over 0.7 s.
The table has the median and the range of five runs, in turn with d1fd20d7. All shared four cores of a machine whose load was 50 on 32, so only large differences mean anything.

| | One sender: d1fd20d7 | Now | Two senders: d1fd20d7 | Now |
|---|---|---|---|---|
| `WRITE` of 4 KiB | 91 (79 to 107) | 94 (89 to 118) | 108 (55 to 117) | 83 (74 to 124) |
| `WRITE` of 32 × 64 KiB | 765 (661 to 832) | 765 (644 to 863) | 1,484 (1,220 to 1,573) | 1,473 (1,357 to 1,907) |
| `WRITE` of 512 × 64 KiB | 12,677 (11,879 to 13,755) | 13,879 (11,256 to 16,629) | 23,376 (17,286 to 25,294) | 24,134 (21,533 to 33,613) |
| `WRITE` of 8,192 × 1 KiB | 7,384 (6,277 to 9,392) | 8,031 (6,694 to 8,572) | 12,979 (9,931 to 13,788) | 19,819 (18,543 to 26,805) |
| `READ` of 4 KiB | 184 (130 to 240) | 201 (137 to 248) | 144 (103 to 201) | 184 (126 to 213) |
| `READ` of 32 × 64 KiB | 1,217 (1,067 to 1,581) | 1,146 (1,007 to 1,470) | 1,986 (1,549 to 2,483) | 1,925 (1,630 to 2,158) |
| `READ` of 512 × 64 KiB | 14,164 (11,170 to 14,695) | 11,834 (10,367 to 17,704) | 20,432 (17,320 to 26,032) | 19,896 (16,267 to 21,960) |
| `READ` of 8,192 × 1 KiB | 6,478 (5,441 to 8,710) | 6,558 (6,003 to 8,108) | 11,474 (10,647 to 11,845) | 10,430 (7,635 to 11,921) |
| `WRITE` of 4 KiB after a second idle | 1,262 (946 to 2,216) | 1,731 (1,502 to 3,130) |  |  |

An independent model also found three senders to the *same* bytes 2.5 to 3 times slower than before. Here two things show. Several senders of tiny pages get about 0.6 of their old rate, [as in Mooncake](tickets.md), since each page is recorded. And a write after a second idle takes one more round trip.

At first an idle standing ticket made every page written since look contested, so each took the ledger's lock: 16, 24 and 28 ms for two senders of 1 KiB pages. Such a ticket can record nothing below the newest number, so it no longer counts. The gain is within this machine's noise.

## A second look at the cost

By `bench/python_nixl_senders.py`, with all processes on two cores of a machine whose load was 25 to 35 on 32. Each figure is the total MB/s: the median of three or five runs in turn, and their range.

| | d1fd20d7 | With the ledger | And with what is kept below |
|---|---|---|---|
| One `WRITE` of 4 KiB, in µs | 265 (166 to 282) | 204 (189 to 284) | |
| One `READ` of 4 KiB, in µs | 460 (403 to 475) | 463 (447 to 499) | |
| One sender's `WRITE`s of 32 × 64 KiB | 1,501 (981 to 1,626) | 1,499 (1,285 to 1,567) | |
| One reader's `READ`s of those | 1,167 (1,096 to 1,172) | 1,053 (797 to 1,256) | |
| One sender, 512 × 64 KiB | 1,827 (1,445 to 2,239) | 2,066 (1,775 to 2,431) | |
| Three senders, 32 × 64 KiB | 1,746 (1,340 to 2,878) | 1,876 (1,773 to 2,507) | |
| Two senders, 8,192 × 1 KiB | 894 (825 to 1,086) | 602 (537 to 699) | 642 (610 to 766) |
| Two senders, 8,192 × 256 bytes | 415 (334 to 473) | 245 (218 to 308) | 252 (213 to 326) |
| Three senders to the same 32 × 64 KiB | 1,255 (1,125 to 1,847) | 804 (613 to 968) | 862 (625 to 1,095) |

**Tiny pages.** Counters showed that 21% of the pages took the ledger's lock, half of them only because their own writer had lately written there, and that 95% of the searches of the old generation could find nothing newer. Both are now skipped. The gain is within the noise.
A profile puts what is left, 12 to 17% of all CPU time, in two cache misses for each page: its granule, and then that granule's entries. To drop the prefetch of the page itself only moved time to the copier. Not built: to have the read's planner name later pages, so that those misses overlap.

**The same bytes.** There 2.4 pages were admitted for each that was written. Having the loser stand aside for 4 or 16 times as long as its attempt took gave 820 and 942 against 789, and nothing for 32 MiB (1,083 and 1,002 against 1,072). It only makes the race unfair, so it was left out.
To discard the older ticket's bytes and report success would be linearizable, but a record may cover more than was written, and a newer copy may fail half way. So racing writers still send much twice.
