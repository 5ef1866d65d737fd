# Mooncake transfers meant for a dead process returned 0, into its successor's memory

**Status:** fixed.

**Found by** independent testing of the Mooncake engine.

**How it showed.** A peer restarted with its cache at the same address, while four requests were being sent layer by layer. One
was told. Three had 0 for every layer, and wrote into the new process.

**Cause.** Only the transfer that met the old process failed. The next one was bound to whichever process had the name, and raw
addresses carry no key.

**Fix.** The engine remembers every range that it has seen in a process's table. When the name leads to another process,
transfers to those ranges fail until the caller has made a `send_probe` or `get_first_buffer_address`, over any number of
restarts. What no engine can tell remains: a caller that probes and then goes on with an old request; an address that it never
saw in the old table; and an address that a living owner registers again. In each the call is the very same as a sound one.

**Cost.** A caller that never probes can no longer use a restarted peer's memory where the old one's was. Before, it failed
once. The log says what to call. With large caches that is
[common, and grows with each restart](mooncake-restarts-lock-out-living-peer.md).

**Test.** `test_a_dead_processs_addresses_are_refused_until_a_probe` in bindings/python/tests/mooncake_test.py, which fails
without the fix. The Python history has a rule for it, and its clients now probe each new process.
