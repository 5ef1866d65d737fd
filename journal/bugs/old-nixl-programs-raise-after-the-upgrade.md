# NIXL programs that ran on 0.3 raised, and the changelog had no step for them

**Status:** fixed.

**Found by** an independent model that tested upgrades.

**How it showed.** `backends=["UCX", "UCX_MO"]`, `backends="UCX"` and `send_notif(backend="")` raised. So did telemetry under `NIXL_TELEMETRY_ENABLE=n`, and a `sync_mode` or `prog_thread_delay_us` of the wrong type.

**Cause.** Release 0.4.0 began to check these as NIXL does, and took every name in a list for a demand.

**Fix.** A list of backends is a choice, so one network backend in it is enough, and the others are logged once. A single name or an empty one is taken too. The other checks stay, since NIXL's own tests ask for each, and the changelog has their steps.

**Test.** `test_one_network_backend_among_those_that_a_call_names_is_enough` in bindings/python/tests/nixl_names_test.py.
