# Decode read a restarted prefill's empty cache, and the plugin called that sound

**Status:** fixed.

**Found by** an independent model that tested the fixes for engines.

**How it showed.** Prefill had a fixed `engine_id`, and restarted between its reply and decode's first handshake. Decode gave wrong tokens.

**Cause.** Handoffs are numbered from 1 in each process, so the successor's table said that the blocks were still held.

**Fix.** The reply and the handshake both carry vLLM's random `instance_id`, and a READ counts only if they agree. It has 20 bits, so one such restart in a million passes.

**Test.** `Reading` in tests/vllm/scheduler_test.py.
