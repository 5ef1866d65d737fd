# A long batch's call was handled though an entry was refused

**Status:** fixed.

**Found by** an independent model that tested the core.

**How it showed.** The handler ran for a batch of 200,000 puts whose first was refused, after its connections
were cut.

**Cause.** A batch can span eras, and the target forgets its refusals with each.

**Fix.** The origin remembers. It sends such a call as an empty put under no key, which any target refuses.

**Test.** `Queue.ACallIsWithheldIfTheTargetHasForgottenARefusalInItsBatch` in tests/protocol.
