# A transfer said `out_of_bounds` or `cancelled` while its hung copy could land

**Status:** fixed.

**Found by** an independent model that tested Python and GPU memory.

**How it showed.** With a stalled GPU, a transfer that also had a refused page, or was abandoned or closed, gave that
outcome. Its page landed when the GPU resumed.

**Cause.** A batch and a job each kept their first error, and nobody looked at the completions that a reset or a close
brought back.

**Fix.** `device_failed` outranks every other error, in a batch and in a job. Closing reads the endpoints' last
completions. It has run only on the stand-in driver.

**Test.** `HungCopy.IsNotHiddenByAPushsOtherPageThatIsRefused` and
`HungCopy.IsNotHiddenByAbandoningItsPullOrByClosing` in tests/devices.
