# A put gave its sender a copy of the pages that it shared by a fork

**Status:** fixed, but for pages that KSM has merged, which was not tried.

**Found by** an independent model that tested what the code assumes of Linux, libibverbs, CUDA, NIXL and Mooncake, on ea3e00eb.

**How it showed.** Each of four forked workers put an inherited buffer of 256 MiB to a peer on its host, and grew by 257 MiB.

**Cause.** `process_vm_readv` pins pages, and Linux first gives the lender its own copy of a shared anonymous one.

**Fix.** A reference carries its lender's count of forks, which starts at one if it was forked or has a child as its node starts. Unless that is zero, the reader looks the pages up in the lender's `pagemap`, and reads shared ones by `/proc/PID/mem`, which does not pin. It remembers the unshared ones until the count changes.

| Not chosen, and not built | Why |
|---|---|
| The lender looks, and sends bytes | It decides under the endpoint's lock, where it makes no system call |
| No mover after a fork | Most engines' workers are forked, and their caches are their own |
| Look for every lender | It would cover KSM too. But `pagemap` does not tell the page of zeros from a shared one, so every process's unwritten buffers would be slow |

**Cost.** Puts of 256 MiB from a forked worker, three runs each on four cores: shared pages went at 4.2 to 4.4 GB/s, against 6.2 to 6.5 for its own pages and 3.5 to 3.8 with no mover. The reader keeps about 100 bytes for each 2 MiB that it has looked up.

The first fix brought a bug, which an independent model found by testing it. That file ignores protections, so a get from a shared page with `PROT_NONE` gave its bytes, and was not refused. The reader now asks the lender's map first. Before Linux 6.11 that means reading the list for each slice of shared pages, which has not been timed.

**Tests.** tests/movers/forked_pages_test.cpp.
