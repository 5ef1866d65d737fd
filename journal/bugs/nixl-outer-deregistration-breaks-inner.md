# Deregistering a tensor breaks transfers to a view of it that is still registered

**Status:** fixed in part: not for a part of a view whose key was given out before the tensor was registered.

**Found by** an independent model that tested public reports.

**How it showed.** A program registered a tensor and, separately, a view of it, as when two objects share storage. It sent the metadata, and deregistered the tensor. A peer's read of the view gave `nixlBackendError`, "a handle was revoked". So the outcome of one object's transfer depended on when an unrelated object was freed.

**Cause.** Every descriptor got the key of the outermost registration that covered it.

**Fix.** A descriptor that is exactly a nested registration gets its key. So does a part of one, if the owner has promised that [this key lasts as long as the pool's](nixl-inner-deregistration-breaks-pool.md). The promise is a row of the metadata, which 0.4.0 takes for a byte at an address that no memory has. A serialized list uses only a view that was there when it was made.

**What failed.** At first all such rows had one address. An independent model showed that 0.4.0 then took one for another's successor, and refused sound metadata as stale. Each now has its own (`NixlAgent.GivesEachBond*` in tests/nixl).

**Not chosen.** To give every part the view's key would make a pool's pages depend on a view for which no such promise can be made. To keep the pool's key alive for the view's bytes would admit a peer that never got the view.

**Cost.** 24 bytes of metadata for each view. A pool's pages that lie in views travel in a list for each view.

**What is left.** A view whose key was given out first has no promise. Among three or more that lie in one another, a part goes by the outermost two.

**Test.** `test_a_registered_view_outlasts_the_registration_around_it` and the four after it in bindings/python/tests/nixl_answers_test.py. What is left is an expected failure in bindings/python/tests/known_issues_test.py.
