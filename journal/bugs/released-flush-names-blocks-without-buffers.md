# Python: a released flush named blocks without their kept buffers

**Status:** fixed. 0.4.0 has it.

**Found by** an independent model that tested the clients and connectors.

**How it showed.** One thread sent with `keep_buffers`, another flushed, and the receiver was killed. In 14 of 24 tries a block in `error.unreleased` had `None` for its buffer, and could not be sent again.

**Cause.** The flush copied the kept buffers before it fixed which blocks it spoke for. And `send` stored a buffer only after its block had a number.

**Fix.** The binding stores the buffer as it numbers the block, with no Python code between. A flush fixes its last block first, and copies then.

**Test.** `test_a_flush_has_the_buffer_of_a_block_whose_send_has_not_returned` in bindings/python/tests/releases_test.py.
