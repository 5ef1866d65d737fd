# After a rolling restart, vLLM's decode never read from the new prefill again

**Status:** fixed.

**Found by** an independent model that read the fixes of the clients and connectors.

**How it showed.** With vLLM 0.10.2, an old and a new prefill had one fixed engine id. Decode met the new one first, and then got the old one's last handoff. From then on it computed every prompt itself, 6 of 6, and did not free the new prefill's blocks. The tokens were right.

**Cause.** [An earlier fix](vllm-fixed-engine-id-never-meets-restarted-prefill.md) took a run for ended as soon as another of its engine id had answered. That holds only if both answered at one address.

**Fix.** Decode knows an engine by its id, host and port, so it reads from both prefills. Shaking hands again with a former run was the other choice, but each switch would fail the other's `READ`s.

**Cost.** A prefill that comes back at another address is treated like one with a new id: decode keeps the dead agent, and a stale handoff waits for its `READ` to fail.

**Test.** `test_decode_reads_from_two_prefills_of_one_id` in bindings/python/tests/vllm_handshake_test.py, on a stand-in. The first case was run again with vLLM 0.10.2.
