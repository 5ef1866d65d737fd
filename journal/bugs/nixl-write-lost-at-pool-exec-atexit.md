# A NIXL write was lost at the end of a pool, or at exec

**Status:** fixed.

**Found by** an independent model that tested NIXL and vLLM.

**How it showed.** Little or nothing landed.

**Cause.** Agents had their own exit hook.

**Fix.** An agent is a `Work`.

**Test.** In confirmed_work_test.py.
