# A list with an empty tensor registers, but cannot be transferred

**Status:** fixed.

**Found by** an independent model that tested public reports.

**How it showed.** register a model's tensors, one of which is empty, so that its address and size are 0. Transfer that same list. `nixlNotFoundError: descriptor 1, 0 bytes at 0x0, is not inside any memory...`, and no tensor moves.

**Cause.** src/nixl/agent.cpp:29 accepts an empty range without recording it. src/nixl/descriptors.cpp:35 and src/nixl/request.cpp:19 still require a registration that covers it.

**Fix.** A descriptor of no bytes needs no registration.

**Test.** `test_an_empty_descriptor_keeps_its_index` in bindings/python/tests/nixl_answers_test.py.
