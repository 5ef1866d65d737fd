# A dropped Mooncake engine went on serving while another thread was listing all work

**Status:** fixed.

**Found by** a reading of the Mooncake engine.

**How it showed.** Only in a test that holds the list. The caller may free its memory as soon as it has dropped the engine.

**Cause.** An engine [stopped](mooncake-dropped-engine-keeps-serving.md) when the last reference to its state went. Closing any node, or an
exit, looks at every state, and holds a reference meanwhile.

**Fix.** The engine's own finalizer stops its state. So does [that of a copy](mooncake-dropped-copy-stops-the-engine.md), which is a bug.

**Test.** `test_a_dropped_engine_stops_at_once_though_another_thread_is_listing_all_work` in
bindings/python/tests/mooncake_test.py, which fails without the fix.
