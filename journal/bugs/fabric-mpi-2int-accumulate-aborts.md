# Open MPI aborts on a correct `MPI_Accumulate` of an `MPI_2INT` at an odd index

**Status:** open.

**Found by** independent testing of the libfabric provider.

**How it showed.** `MPI_REPLACE` of one pair at its natural alignment of 4 gave an error entry, and Open MPI 4.1.4
aborted the job. Over `sockets` it works.

**Cause.** Open MPI makes one 64-bit `FI_ATOMIC_WRITE` of any integer type of 8 bytes, whatever its address. Stile's
atomics are the processor's, atomic with the target's own threads too, and so it rejects a misaligned word.

**Fix.** None. The provider could send a put, or two 32-bit atomics, but a concurrent accumulate could then tear the
pair: a silent wrong answer in place of an abort. A lock at the target would not exclude its own threads.
`OMPI_MCA_osc_rdma_acc_use_amo=0` was tried: the program then hangs. Aligning such pairs to 8 bytes avoids it.

**Test.** `MpiKnownIssue.AnAccumulateOfAPairAtAnOddIndexIsExpectedToFail` in tests/libfabric/mpi/mpi_test.cpp, which
expects the failure.
