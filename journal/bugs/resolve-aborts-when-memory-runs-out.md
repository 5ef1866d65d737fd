# `Node::resolve` ended the process if memory ran out at its last allocation

**Status:** fixed.

**Found by** an independent model that tested the core.

**How it showed.** SIGABRT, in place of `std::bad_alloc`.

**Cause.** It copied a `Result<Address>`, which tl::expected 1.0 does inside a `noexcept` function.

**Fix.** It moves the result.

**Test.** `ACallThatFindsNoMemory.ThrowsFromAnyStepOfResolving` in tests/starvation.
