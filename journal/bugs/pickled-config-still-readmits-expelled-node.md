# A worker that started while the key file was missing kept a withdrawn key for good

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it showed.** Settings from before a rotation were pickled to another process, whose node started while the file was absent. It admitted only the old key, and never followed the file.

**Cause.** [The first fix](old-config-readmits-expelled-node.md) had a rule of its own in Python, which asked whether the file could be read.

**Fix.** Python tells the core that the key came from that file, and the core's rule decides: the copy serves only until the file can be read.

**Test.** `test_also_if_the_file_is_missing_when_that_process_starts` in bindings/python/tests/keys_test.py.
