# Deregistering a view broke transfers to the pool around it

**Status:** fixed in part: not if the view's key was given out before the pool was registered.

**Found by** an independent model that tested NIXL.

**How it showed.** A pool and one of its pages were registered, and the page was deregistered. A `READ` of the pool then failed. The fix for nixl-outer-deregistration-breaks-inner caused this.

**Cause.** A descriptor that is exactly a view gets the view's key. Its sender cannot know which of the two will be deregistered first.

**Fix.** The owner keeps a view's key for as long as the pool's, if whoever got the one got the other too. So no key opens memory that its holder could not reach anyway. A view whose key was given out before the pool was registered is still revoked at once, and so are views beyond 65,536. A transfer to exactly such a view fails until newer metadata is added.

**What was considered for the rest,** and not built. The owner cannot tell a peer that has only the view's key from one that has the pool's too. A second key for the view, given out with the pool's, would tell them apart. But each pool that comes and goes around a lasting view would add a key that cannot be revoked. A sender could try the pool's key after `bad_key`, but a `WRITE` that is posted again could land over a later one. To choose the pool's key for such views brings back nixl-outer-deregistration-breaks-inner.

**Test.** `test_a_pools_page_outlasts_the_view_…` and the test after it in bindings/python/tests/nixl_answers_test.py.
`test_a_pools_page_outlasts_a_view_…` in bindings/python/tests/known_issues_test.py shows what is left.
