# `after=torch.Event()` raised `TypeError`

**Status:** fixed.

**Found by** an independent model that tested the code against torch's source.

**How it showed.** By reading: that class has `event_id`, and not `cuda_event`.

**Cause.** Only the names of `torch.cuda.Event` and of CuPy's were tried.

**Fix.** `event_id` is taken if the event's device is CUDA's. It has run only on an object with those attributes.

**Test.** `test_an_event_of_torchs_for_any_kind_of_device_is_taken_only_if_it_is_cudas` in
bindings/python/tests/cuda_streams_test.py.
