# With `STILE_HOST` set, an engine ignored the port given to `initialize`

**Status:** fixed.

**Found by** an independent model that tested Mooncake and names.

**How it showed.** It listened on a random port, and peers that were configured with the given one got -1.

**Cause.** Lanes from the environment or a settings file were started as they were.

**Fix.** Where those have port 0, the given port is tried first, unless it is outside the range of `ports`.

**Test.** `test_stile_host_leaves_the_given_port_alone_if_that_is_free` in bindings/python/tests/mooncake_ports_test.py.
