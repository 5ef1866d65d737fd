# With a limit on threads, one stall of etcd failed sound Mooncake transfers

**Status:** fixed.

**Found by** independent testing of the Mooncake engine.

**How it showed.** A program with 128 threads might have 512. Etcd stopped for 2.8 s, and about a hundred of them got `RuntimeError`.

**Cause.** Each caller [asked each member for itself](mooncake-etcd-stall-takes-all-descriptors.md), with two threads a request, and [the failure to start one](python-registry-raises-runtime-error-without-threads.md) was taken for etcd's answer.

**Fix.** Those of both.

**Test.** Those of both, which fail without them.
