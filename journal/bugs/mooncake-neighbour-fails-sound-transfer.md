# One request's cancellation failed another's sound Mooncake transfer

**Status:** fixed.

**Found by** independent testing of the Mooncake engine.

**How it showed.** A write was submitted and its source unregistered, which should wait for it. The peer had unregistered the
target of another. The sound one gave -1, with none of its bytes there.

**Cause.** `unregister_memory` waited only for the first try, which the neighbour had cancelled. The repeat came when the status
was taken, and by then the buffer had gone.

**Fix.** The engine's thread repeats a transfer at once, whether or not anybody asks, and unregistering waits for the end of
that.

**Test.** `test_a_transfer_that_a_neighbour_has_interrupted_arrives_though_nobody_asks` and
`test_an_interrupted_read_is_not_repeated_into_a_later_registration_of_ours` in bindings/python/tests/mooncake_test.py, which
fail without the fix. The second expected -1 for the sound read. It now expects 0, with the bytes there when `unregister_memory`
returns, and still none afterwards.
