# A NIXL view of two overlapping pools was revoked with one of them

**Status:** fixed.

**Found by** an independent model that tested the fixes of the clients and connectors.

**How it showed.** Pages 1-9, 0-4 and 2-3 were registered. After the first and the last were deregistered, a `WRITE` to 2-3 failed.

**Cause.** `pass_on_views` sought heirs only from the ending pool's address on.

**Fix.** It considers every registration that overlaps that pool.

**Test.** `test_a_view_of_two_overlapping_pools_…` in bindings/python/tests/nixl_answers_test.py.
