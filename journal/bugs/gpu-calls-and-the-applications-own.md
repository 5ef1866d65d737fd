# Stile could pass a plain copy, spoil a capture, and flood the driver

**Status:** fixed. All of it has run only on the stand-in driver.

**Found by** an independent model that read the code against CUDA's header, and counted calls on the stand-in.

| How it showed | Fix |
|---|---|
| `cuMemcpy` may return before its bytes land, so a transfer that followed could send old ones | Registration sets `SYNC_MEMOPS`, on the context if the allocation cannot have it |
| A push inside a graph's capture recorded or queried an event, which spoilt the capture | The stream is asked first, and the call is refused |
| With 1,000 waiting pushes, their events were queried 800,000 times a second | Only the oldest is queried at each turn. The others back off, to about 8,000 queries a second in all |

**Rejected.** To learn from the event alone that it was captured, a spare stream could wait for it and then be asked. But that stream has then joined the capture, which the documents say must be joined back. So C++ callers name the stream.

**Test.** `Ordering` and `AwaitedEvent.ManyDoNotFloodTheDriver` in tests/devices, and `test_a_call_inside_a_capture…` in bindings/python/tests/cuda_streams_test.py.
