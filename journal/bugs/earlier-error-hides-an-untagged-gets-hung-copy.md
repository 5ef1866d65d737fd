# An earlier error hid an untagged get's hung copy

**Status:** fixed. It has run only on the stand-in driver.

**Found by** an independent model that tested payload by reference and weights.

**How it showed.** An untagged get met a GPU that hung. The tagged get behind it had a revoked handle, and gave `bad_key`. Nothing said `device_failed`, so the program used the first buffer again, and the copy overwrote it.

**Cause.** Only the get itself got `device_failed`, and it had no completion. Reading found two more ways: `close()` gave nothing for such a get, and a get that an earlier failure had cancelled in mid-copy kept `cancelled`.

**Fix.** The queue remembers an untagged failure until a completion has spoken for it. If it was `device_failed`, that completion says so, be it of a request, a flush or a failed reset. After `close()`, `error()` does.
Otherwise `error()` keeps the first error, since nothing else would tell of the bad key.

**Cost.** The completion behind untagged work that met a failed device gives `device_failed`, where it gave `cancelled`.

**Test.** `HungCopy.OfAnUntaggedGet…` and `HungCopy.IsToldThoughAnEarlierOneHasCancelledItsGet` in tests/devices.
