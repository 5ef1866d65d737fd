# Clusters that `MC_METADATA_CLUSTER_ID` keeps apart wrote into each other's engines

**Status:** fixed.

**Found by** an independent model that tested what the code assumes of NIXL and Mooncake.

**How it showed.** Two clusters shared a metadata server and an engine's name. The second's `initialize` gave -1, and its sender wrote to the first's engine.

**Cause.** Mooncake puts the value in each key, and Stile ignored it.

**Fix.** It is in the key for an HTTP server, and in the prefix for etcd. As in Mooncake, a last slash makes no difference.

**The other variables.** The names of those that Mooncake's transfer engine reads at 4764cb8e were gone through, and the code of those about metadata and addresses. Only `MC_REDIS_DB_INDEX` also decides whom a name leads to, and Redis is refused. `MC_TCP_BIND_ADDRESS`, `MC_RDMA_BIND_ADDRESS`, `MC_TE_FILTERS` and the ranges of ports choose a path to the same engine.

**Cost.** Where the variable is set, engines of 0.4.0 and later ones do not find each other. To look under the old key too would bring the bug back.

**Test.** `test_clusters_that_share_a_server_have_names_of_their_own` in bindings/python/tests/mooncake_http_test.py, with a real etcd and a stand-in for the HTTP server.
