# An unguarded engine started if it made its agent late, or on another thread

**Status:** fixed.

**Found by** an independent model that tested what the documents admit but the known issues do not list.

**How it showed.** With stand-ins: a foreign connector of vLLM 0.29 made its agent when it was given the cache, and SGLang made its own in a pool of threads. Neither was refused.

**Cause.** Only the caller's stack was looked at.

**Fix.** If that names no engine, every one that the process has loaded is judged. vLLM always loads its package of connectors, so it is asked which connector it has. One that is still being made is found on the other threads' stacks. A vLLM that cannot be asked is refused.

**Cost.** A program that has imported SGLang, and uses Stile for something else, needs the override. So does a loader of weights in a vLLM with an unguarded connector.

**An agent that came first,** and was handed to the engine later, still passed. So one that no engine has made is judged again as it registers or transfers, if the process has since loaded a module or vLLM has made its connector. One that a guarded engine has made is not, since LMCache inside any vLLM must go on.
An engine that only waits for writes, into memory that was registered before it was loaded, makes no such call. Its peers' agents are judged by their own processes.

**Test.** `test_an_unguarded_engine_is_refused_though_the_stack_does_not_show_it`, `test_an_agent_that_is_handed_…` with the two after it, and `test_in_vllm_it_is_the_connector_that_counts_and_having_none_is_no_reason` in bindings/python/tests/engine_versions_test.py, on stand-ins.
