# A decode server whose cache fills up stops answering

**Status:** fixed.

**Found by** an independent model that tested NIXL and vLLM, on 8b727486.

**How it showed.** No fault. One request is generating, and another's READ takes the rest of the cache, so the first is preempted. Either fits alone. The control has a larger cache. Neither is answered within 35 s, though both READs have ended: 3 of 3 runs. Under random load with a small cache it stood still for 90 s, until the clients hung up.

**Cause.** vLLM 0.10.2 puts the preempted request at the head of its queue, and stops there when that gets no blocks (scheduler.py:485). The filled request behind it holds those blocks, and is neither run nor preempted.

**Fix.** Filled requests go to the head of the queue. A queue by priority ignored that at first, so they now have the best priority while a step is scheduled.

**Test.** `test_a_filled_request_passes_a_preempted_one` in tests/vllm/scheduler_test.py, under both policies.
