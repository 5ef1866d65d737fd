# A GPU that has hung can finish a copy after `device_failed`

**Status:** open. It has run only on the stand-in driver.

**Found by** an independent model that read the manual's limits against its promises.

**How it shows.** A get fails with `device_failed`, and a reset succeeds. The device wakes, and the bytes land.

**Cause.** CUDA has no call that takes back a copy.

**Fix.** None is possible short of destroying the application's context. Until the device has caught up, `revoke()` fails, Python keeps the tensor, and [a sender that was not told](x05-hung-copy-lands-after-a-reset.md) cannot reset.

**Test.** `DevicesKnownIssue` in tests/devices.
