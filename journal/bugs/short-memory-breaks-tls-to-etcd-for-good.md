# A brief shortage of memory broke TLS to etcd for good

**Status:** fixed in part: another thread can still take the spare memory.

**Found by** an independent model that tested the operator's tools.

**How it showed.** A process that made its first https request with 40 to 340 KiB of heap left could not use etcd afterwards, even with memory back and a new `Registry`.

**Cause.** To judge by its messages, OpenSSL 3.0 sets up its algorithms and its generator at first use, and keeps a failure.

**Fix.** libcurl is not started, and until one request by TLS has succeeded no step of one is taken, unless `malloc` can spare 4 MiB. The call fails instead. Another thread can still take all of that during a step. To rule that out would take replacing OpenSSL's allocator, which belongs to the application.

**Test.** `RegistryOverTls.WorksAgainAfterItsFirstRequestWasShortOfMemory` in tests/registry. Sanitizer builds skip it.
