# libfabric: a printed name lost the lanes that did not fit in it

**Status:** fixed.

**Found by** an independent model that tested libfabric, C and RDMA.

**How it showed.** A name that was passed on by `fi_av_straddr` and `fi_av_insertsvc` gave `FI_EHOSTUNREACH` once its own lanes were cut, though the peer had others.

**Cause.** Text has no mark for a partial name, so it counted as a choice of lanes.

**Fix.** If such an address fills a name, the peer's lanes are asked for, and used if the address is exactly its name. A mark was rejected, since 0.3.0 could not have read it.

**Test.** `Names.TheyAreLearntFromAPrintedNameToo` in tests/libfabric/objects_test.cpp.
