# In Python, an add that was applied raised BadKey, which means that it was not

**Status:** fixed.

**Found by** independent testing of the Python package.

**How it showed.** An add followed a put to a revoked region with no fence, overtook it, and was applied. It raised `BadKey` in
about 2% of rounds, so a caller who repeats what was refused counted twice.

**Cause.** `Stream::explain` replaced every `cancelled` completion with the endpoint's first error.

**Fix.** A rejection is passed on only to what could not overtake the refused operation: what is fenced behind it, and atomics
with `release`. Anything else raises `Cancelled`, with the refusal in its message. So do a flush behind it and the end of `with
endpoint`, and the log says the same.

**Cost.** Code that catches only `Rejected` behind an unfenced failure now meets `Cancelled`.

**Test.** `test_what_may_have_overtaken_a_refused_operation_does_not_say_that_it_was_refused` in
bindings/python/tests/operations_test.py, which fails without the fix.
