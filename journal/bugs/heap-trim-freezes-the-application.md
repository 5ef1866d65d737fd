# After a long batch, Stile trimmed the application's heap, which stopped its threads

**Status:** fixed in part: the pause still comes if what Stile has freed is a sixteenth of the process's memory. A receiver adds that up as endpoints depart.

**Found by** an independent model that tested public reports.

**How it showed.** A process with a fragmented heap of 2.3 GiB sent 300,000 puts. A thread that only allocated then stood still for 267 to 386 ms.

**Cause.** `malloc_trim` walks every arena under its lock, and was called for any 30 MiB that Stile had freed.

**Fix.** It is called only if that is at least a sixteenth of the process's private resident memory, so the pause is in proportion to Stile's own overload. Otherwise the heap keeps the memory for reuse. A whole fix would give queues and sessions an allocator of their own.

**Test.** `TheHeap.IsTrimmedOnlyForAFairPartOfTheProcesssMemory` in tests/node checks the rule, and not the pause.
