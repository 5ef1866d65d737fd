# The innermost of three NIXL registrations was revoked though the middle one remained

**Status:** fixed.

**Found by** an independent model that tested the clients and connectors.

**How it showed.** The outer one was deregistered, and then the inner. A transfer to exactly the inner one failed.

**Cause.** A view's key [outlives its registration](nixl-inner-deregistration-breaks-pool.md) for as long as its pool, and only the outermost counted as that.

**Fix.** A pool that ends passes its views to the outermost registration that is left around each, if that one's key has been given out whenever the view's has.

**Test.** `test_the_innermost_of_three_registrations_works_while_any_is_left` in bindings/python/tests/nixl_answers_test.py.
