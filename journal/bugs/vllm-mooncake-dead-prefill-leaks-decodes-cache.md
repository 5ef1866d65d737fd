# With Mooncake's connector, a write that went unanswered kept its blocks for good

**Status:** fixed.

**Found by** the model that wrote [the fix that caused it](vllm-mooncake-abort-gives-wrong-tokens.md), and by an independent one that killed prefill.

**How it showed.** Prefill did not answer within the connector's 60 s. An aborted request's blocks were never freed, and any other request hung.

**Cause.** The plugin keeps blocks that a write may still fill, and nothing told it when an unanswered write no longer could.

**Fix.** Decode restarts its transfer engine, and then frees the blocks or computes the prompt. Its name has its incarnation's tag, so even on a fixed port nothing that was asked for by the old name can land. That also spares vLLM `send_probe`. The cost is that other writes to that rank which are under way fail, and their prompts are computed too.

| Considered | Why not |
|---|---|
| Ask prefill until it answers | A host that has died never does |
| Register the cache again | A paused prefill may begin its write later, and take the new registration |

**Test.** `test_vllms_blocks_are_free_once_an_unanswered_write_cannot_land` in bindings/python/tests/compat_test.py, with real engines and a stand-in for the connector.
