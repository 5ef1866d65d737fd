# A put is rejected if its region is protected by the program's own write barrier

**Status:** open.

**Found by** an independent model that tested the fix for [protected regions](protected-region-kills-a-process-with-faulthandler.md), which caused it.

**How it shows.** A receiver protects its region, and its own handler for `SIGSEGV` opens each page that is written, as a collector's does. A peer's put gets `out_of_bounds`. In 0.4.0 it succeeded.

**Cause.** Stile now takes every fault in the memory that it is accessing. It cannot tell a handler that opens the page from one that ends the process.

**Fix.** None was tried. To pass such faults on lets a peer kill a process that has a crash reporter, which is worse than an error.

**Test.** [tests/known/write-barriers-reject-puts](../../tests/known/write-barriers-reject-puts), which is expected to fail.
