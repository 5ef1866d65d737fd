# An old WRITE landed in a view that had been registered again

**Status:** fixed.

**Found by** an independent model that tested [the fix for parts of views](nixl-outer-deregistration-breaks-inner.md).

**How it showed.** An owner deregistered a view, registered the same bytes for its next request, and deregistered the pool around them. A `WRITE` by the first metadata then landed there, and said `DONE`. For exactly the view, 0.4.0 does so too.

**Cause.** A view's key [outlives it for as long as its pool](nixl-inner-deregistration-breaks-pool.md). To register that place again revived the key, and the pool's end then spared it.

**Fix.** The new registration gets a new key, and the old one ends with the pool.

**Cost.** Each time that such a view is published and deregistered counts toward the 65,536 that may outlive. The old key is not passed on to a registration between it and its pool.

**Test.** `test_a_views_old_key_ends_with_its_pool_though_it_is_registered_again` in bindings/python/tests/nixl_answers_test.py.
