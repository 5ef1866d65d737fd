# `batch_transfer_write_on_cuda` skipped its stream if the first buffer was the host's

**Status:** fixed.

**Found by** an independent model that tested the Python package.

**How it showed.** The peer got the old bytes.

**Cause.** Only the first range was located.

**Fix.** The stream is waited for on the device of every range.

**Test.** `test_a_batch_names_the_devices_of_all_its_ranges` in bindings/python/tests/cuda_streams_test.py, on the stand-in driver.
