# A serialized list landed in a view that was registered after it

**Status:** fixed.

**Found by** an independent model that tried to break the fix for [nested registrations](nixl-outer-deregistration-breaks-inner.md). 0.4.0 has it too.

**How it showed.** An owner serialized a list for a page of its pool, and then registered exactly that page. A sender prepared the list with the newer metadata, and the owner deregistered the pool. The `WRITE` landed in the later registration.

**Cause.** A list's stamp was checked against any registration that covered it, but its key was chosen apart from that.

**Fix.** A stamped descriptor gets only the key of a registration that its stamp names.

**Test.** `test_a_serialized_list_does_not_take_a_later_view_of_exactly_its_page` in bindings/python/tests/nixl_answers_test.py.
