# Under vLLM's MultiConnector, the plugin turned a failed READ into wrong tokens

**Status:** fixed.

**Found by** an independent model that tested the fixes for engines.

**How it showed.** Decode had NIXL's connector inside a MultiConnector. Prefill was killed under a READ, and decode gave HTTP 200 with wrong tokens.

**Cause.** The plugin's first version guarded the inner connector, which then reported a failed READ as ended. It guarded the scheduler only if the outer one was guarded.

**Fix.** The scheduler is guarded if any inner connector is. Other connectors' reports pass through, and blocks that one of them keeps too are freed by whichever is done last. No second kind of connector has been run beside it.

**Test.** `SchedulingInAMultiConnector` in tests/vllm/scheduler_test.py.
