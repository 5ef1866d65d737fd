# A loader of weights was refused beside a MultiConnector whose parts were all guarded

**Status:** fixed. [An earlier fix](unguarded-engines-pass-the-refusal.md) caused it, and no release had it.

**Found by** an independent model that tested the fixes to the engines.

**How it showed.** Real vLLM 0.10.2 did not start with `NixlConnector` inside a `MultiConnector` and a loader that made an agent of its own.

**Cause.** The `MultiConnector` itself was judged, and it never has a guard.

**Fix.** [Its parts are judged instead](foreign-connector-behind-nixl-passes-the-refusal.md).

**Test.** `test_every_part_of_a_multi_connector_counts_and_no_thread_vouches_for_another` in bindings/python/tests/engine_versions_test.py, on stand-ins. The scene was rerun on real vLLM 0.10.2.
