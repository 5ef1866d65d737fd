# What a caller wrote into its buffer after the completion could leave by a stalled lane

**Status:** fixed.

**Found by** reading, and then shown by independent testing of the core.

**How it showed.** With default settings on loopback, one lane stalled and the train completed over the others. The caller reused its buffer, and up to 723 kB of the new contents then came out of that lane.

**Cause.** Pages that are lent with `vmsplice` cannot be recalled, and the default was to lend trains on loopback.

**Fix.** The default is `never`. `automatic` and `always` remain for callers who ask, and the setting says what they give up.

**Cost.** Trains on loopback are copied once more. Between machines nothing changes.

**Test.** Lending has since been deleted. `BulkPuts.ChangedAfterCloseNeverReachATargetThatWakesWhateverZeroCopySays` in tests/faults/bulk_puts_test.cpp fails where pages are lent.
