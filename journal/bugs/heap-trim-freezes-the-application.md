# After a long batch, Stile trimmed the application's heap, which stopped its threads

**Status:** fixed in part: the pause still comes if what Stile has freed is a sixteenth of the process's memory. A receiver adds that up as endpoints depart.

**Found by** an independent model that tested public reports.

**How it showed.** A process with a fragmented heap of 2.3 GiB sent 300,000 puts. A thread that only allocated then stood still for 267 to 386 ms.

**Cause.** `malloc_trim` walks every arena under its lock, and was called for any 30 MiB that Stile had freed.

**Fix.** It is called only if that is at least a sixteenth of the process's private resident memory, so the pause is in proportion to Stile's own overload. Otherwise the heap keeps the memory for reuse.

**What is left.** After those 300,000 puts, in three runs each on a shared machine:

| The application's heap, half of it free | Longest pause, ms |
|---|---|
| 2.3 GiB, which is not trimmed | 2 to 6 |
| 0.45 GiB | 81 to 107, and 243 to 313 on overloaded cores |
| 23 MiB | 8 to 101, and 22 to 34 in another three |

| Cure | Why not |
|---|---|
| Never trim a process of over some size | It brings back [memory that departed endpoints leave resident](departed-endpoints-memory-stays-resident.md) |
| Trim one arena, or a part at a time | glibc has no such call |
| `madvise` our blocks before freeing them | A session's are smaller than a page. A queue's are freed all through a flood, which would then pay their faults |
| An allocator of their own for queues and sessions | This is the whole fix. It changes the containers on the data path, and has not been built |

**Test.** `TheHeap.IsTrimmedOnlyForAFairPartOfTheProcesssMemory` in tests/node checks the rule, and not the pause.
