# await kept a descriptor for every endpoint, and failed beyond about 250 peers

**Status:** fixed.

**Found by** independent testing of the Python package.

**How it showed.** With 1,024 descriptors, 588 of 1,500 awaits raised `SystemFailure`, for operations that had been issued and
went on.

**Cause.** Each endpoint's queue made a descriptor at the first `await`, and kept it. Each wait took another.

**Fix.** An endpoint that is awaited also rings its node's bell (`CompletionQueue::also_ring`), so an event loop needs one
descriptor for the node, and only while a task waits. If there is none to be had, the task looks every millisecond and does not
raise.

**Cost.** Each time the loop is woken it looks at every endpoint of that node that is awaited, and
[at first at every task](python-await-stuck-peer-slows-others.md).

**Test.** `test_tasks_that_await_many_endpoints_share_one_descriptor` in bindings/python/tests/waiting_test.py and
`test_a_task_awaits_its_operation_though_there_is_no_descriptor_left` in exhaustion_test.py, which fail without the fix.
