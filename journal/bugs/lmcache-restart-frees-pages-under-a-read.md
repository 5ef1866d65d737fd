# After a server's restart, LMCache freed pages under a running read

**Status:** fixed.

**Found by** an independent model that tested the clients and connectors.

**How it showed.** A server was killed and restarted, and a second one started within 30 s. A minute later that one served wrong chunks.

**Cause.** It had two adapters for one URL, which shared a transfer client. The dead instance's adapter closed that, which forgot the other's transfers and left them running. The next poll raised `KeyError`, and LMCache freed their pages.

**Fix.** A client's `close` cancels its transfers and waits for them, and forgets none that runs. It stays usable for the other adapter. A transfer that its client no longer knows counts as failed. NIXL's client had the same order, with a shorter window.

**Cost.** The other adapter's running loads are misses.

**Test.** `test_lmcache_can_cancel_a_mooncake_transfer` and `test_lmcaches_nixl_client_forgets_a_transfer_only_once_it_has_ended` in bindings/python/tests/compat_test.py, on stand-ins for LMCache's classes.
