# libfabric: a fenced signal passed a failed block whose key was nobody's

**Status:** fixed in part: not if the block's key is mistaken and its address has moved.

**Found by** an independent model that tested libfabric, C and RDMA.

**How it showed.** A relay was pointed from a dead X at Y. A block with a mistaken key went by the relay and failed. Its fenced add, by Y's name, landed.

**Cause.** Y disowned the key, and that alone let the fence pass.

**Fix.** `StrayCheck` awaits the first use of a key by a relay. If that fails with `FI_ECONNRESET`, its peer asks who is behind the relay now, and fences for that process are cancelled.
That costs a fence up to two seconds behind a first write to a dead peer that is behind a relay.

One case is left. The block goes by X's own name, and that address has moved to Y, which does not list it. The origin sees the same whether the key is mistaken or is X's,
and a fence for Y must not wait for X's work or fail with it. To cancel there too was tried: it failed `MovedAddress.AndAmongMoreKeys…`, in which X's own keys must stop nothing.
To cancel when nobody answers the question was tried as well, and cancelled unrelated fences in 82 of the model's 3,000 seeds.

**Attempts to refute it.** An independent model tried keys that carry a check of their owner, so that the origin can tell X's keys from nobody's. That shows that the key is mistaken, but not whom the block was for: its index names X, and nothing in it names Y.
A block that is meant for X, with a mistaken key, makes the same calls, and must not stop a fence for Y. To ask who has the address now does not tell the two apart either, and makes Y's fences wait for any dead process.

**Test.** `TurnedRelay.ABlockWithNobodysKey…` and `.AFirstWriteThatNobodyAnswers…` in tests/libfabric/recovery_test.cpp. `MovedAddress.KnownIssue…` there shows what is left.
