# The bytes of an interrupted Mooncake write landed on those of a later write that returned 0

**Status:** fixed.

**Found by** independent testing of the Mooncake engine.

**How it showed.** A signal handler's exception ended a synchronous write. The next write reused some of its pages and returned
0, with the first one's bytes there in 35 of 60 rounds.

**Cause.** The interrupted transfer was forgotten, but stayed outstanding, and the next was issued beside it with no order.

**Fix.** Issuing and waiting are one call in C++, which looks for signals itself. If a handler raises, it cancels the transfer
by a reset before the exception goes on. Nothing more is issued to that process until a reset has succeeded, and the neighbours
that the reset cancelled are repeated. A fence would not do: an interrupted read would go on filling its buffer. An interrupted
submission is cancelled likewise.

**Cost.** After an interrupt, the other transfers to that peer are sent again, one at a time.

**Test.** `test_an_interrupted_write_ends_there_and_never_lands_on_a_later_one` and
`test_an_interrupted_read_leaves_its_buffer_alone_and_fails_no_other_transfer` in
bindings/python/tests/mooncake_interrupts_test.py, which fail without the fix.
