# Deregistering a tensor breaks transfers to a view of it that is still registered

**Status:** fixed in part: a transfer to only a part of the view still fails.

**Found by** an independent model that tested public reports.

**How it showed.** register a tensor and, separately, a view of it, as when two objects share storage. Send the metadata. Deregister the tensor. The peer reads exactly the view. `nixlBackendError`, "a handle was revoked". The outcome of one object's transfer depends on when an unrelated object is freed.

**Cause.** src/nixl/descriptors.cpp:15 drops every registration that lies inside another, so the descriptor gets the outer one's key.

**Fix.** A descriptor that is exactly a nested registration gets its key. A part of one still gets the outer key, so that a pool's pages do not depend on a view.

**Test.** `test_a_registered_view_outlasts_the_registration_around_it` in bindings/python/tests/nixl_answers_test.py.

What is left is an expected failure in bindings/python/tests/known_issues_test.py.
