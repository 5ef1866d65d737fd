# A handshake with a dead prefill kept decode's blocks for good

**Status:** fixed.

**Found by** an independent model that read the fixes for engines.

**How it showed.** Prefill died between its reply and decode's first contact. The request hung, and kept its blocks even after an abort.

**Cause.** vLLM's handshake has no timeout, and one thread makes them all, so no other prefill could be met either. The plugin keeps blocks until their READ has ended.

**Fix.** The plugin gives the handshake 10 s. Decode then computes the prompt.

**Test.** `test_a_handshake_with_a_silent_prefill_fails` in tests/vllm/scheduler_test.py.
