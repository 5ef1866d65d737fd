# Open MPI aborts on a correct `MPI_Accumulate` of an `MPI_2INT` at an odd index

**Status:** open.

**Found by** independent testing of the libfabric provider.

**How it showed.** `MPI_REPLACE` of one pair at its natural alignment of 4 gave an error entry, and Open MPI 4.1.4
aborted the job. Over `sockets` it works.

**Cause.** Open MPI makes one 64-bit `FI_ATOMIC_WRITE` of any integer type of 8 bytes, whatever its address. Stile's
atomics are the processor's, atomic with the target's own threads too, and so it rejects a misaligned word.

**Fix.** None is possible in the provider. It is given one atomic on a misaligned word, with nothing to say that it comes from MPI, and [a wrong alignment is promised an error](../../docs/promises.md).
It could send a put, or two 32-bit atomics, but a concurrent atomic could then tear the pair: a silent wrong answer in place of an abort. A lock at the target would not exclude its own threads.
And a misaligned atomic instruction that crosses a cache line locks the whole bus on x86, where the kernel may end the process for it, and faults on ARM.

So Open MPI must not ask. With **`--mca osc_rdma_network_max_amo 0`** it does not. Three ranks then replaced and fetched one pair across a cache line, 3,000 times each, by
`MPI_Accumulate`, `MPI_Get_accumulate` and `MPI_Fetch_and_op`, and never saw it torn. Aligning such pairs to 8 bytes avoids it too.

Having the provider put that setting in the environment as it is loaded was tried. Open MPI has read its settings by then, and the job still aborts.
With `osc_rdma_acc_use_amo=0` the program hangs, over `sockets` too.

**Test.** `MpiKnownIssue.AnAccumulateOfAPairAtAnOddIndexIsExpectedToFail` in tests/libfabric/mpi/mpi_test.cpp, which
expects the failure. `MpiPairs.OneAtAnOddIndexIsReplacedIfOpenMpiIsToldToUseNoAtomic` shows the way round.
