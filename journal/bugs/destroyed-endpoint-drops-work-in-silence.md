# Destroying an endpoint dropped its untagged work in silence

**Status:** fixed.

**Found by** an independent model that tested what the documents admit but the known issues do not list.

**How it showed.** A function put 2 MiB, fenced, added and returned. Every call had succeeded, the block never arrived, and nothing said so.

**Cause.** The destructor cancels, and only tagged work has a completion.

**Fix.** If the destructor, or the node's end before it, cancels work that no completion speaks for, the destructor writes one line to standard error. An explicit `close()` is silent.
It does not wait for the work instead. The buffers may have been destroyed just before it, so waiting would send freed memory, and the add would announce it.

**Cost.** None while the endpoint lives.

**Test.** `Lifetime.DestroyingAnEndpointSaysSoIfNothingElseTellsOfItsWork` in tests/node.
