# An interrupted `initialize` kept its name and its port

**Status:** fixed.

**Found by** independent testing of the Mooncake engine.

**How it showed.** Ctrl-C came in the two seconds after the claim. While the exception lived, every `initialize` of that name gave -1, even once the engine had been dropped.

**Cause.** The engine did not yet have its state, so only the traceback held that, and nothing stopped it.

**Fix.** The state stops itself if its claim or that wait raises.

**Test.** `test_an_interrupted_initialize_lets_its_name_go` in bindings/python/tests/mooncake_test.py, which fails without the fix.
