# One `stile status` ended an agent that was short of memory

**Status:** fixed.

**Found by** independent testing of a node that runs out of memory.

**How it showed.** With 512 peers on record and under 1 MiB to spare, `std::bad_alloc` ended the agent every time. Calls to etcd
could do the same, starting a metrics server could crash, and a `ControlServer` that failed to start left its socket's file
behind.

**Cause.** The JSON library's tree allocates in its destructor, so unwinding from one failed allocation met another where nothing
may throw. The HTTP library did not survive a failed allocation either. The socket's file had no owner until the server was
complete.

**Fix.** The control socket, its client and the etcd client write JSON as text, and read it into a plain tree of their own
(src/values/json.hpp). Metrics no longer use the HTTP library, and `MetricsServer::text` throws where a stream would have cut it
short. The file's owner is made before the file. libcurl and OpenSSL use `malloc`, which these tests do not make fail.

**Test.** `AServiceWithNoMemory.*` in tests/starvation/services_test.cpp end memory at every allocation in turn. Without the fix
three abort, one finds the file, and the one for metrics does not finish.
