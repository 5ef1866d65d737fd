# In Python, a put from a hung GPU never returned

**Status:** fixed.

**Found by** an independent model that tested Python and GPU memory.

**How it showed.** After one put had given `DeviceFailed`, the next blocked behind a queued kernel, and Ctrl-C did not
end it.

**Cause.** It waited in `cuStreamSynchronize`, which has no limit, and never asked about the device.

**Fix.** One function polls an event between naps, for torch's streams and others'. It raises `DeviceFailed` if the
process has found the device hung, and signals are handled meanwhile. A wait ends up to a sixteenth or 1 ms late. It
has run only on the stand-in driver.

**Test.** `test_a_put_behind_a_kernel_fails_at_once` and `test_a_signal_ends_the_wait_for_a_kernel` in
bindings/python/tests/hung_device_test.py.
