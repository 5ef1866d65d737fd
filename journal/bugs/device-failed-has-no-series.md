# `stile_endpoint_errors_total` left out `device_failed`

**Status:** fixed.

**Found by** an independent model that read the metrics' code.

**How it showed.** By reading: the node counted endpoints that a GPU had failed, but the metrics had no such series.

**Cause.** The metrics had their own list of the errors that stick.

**Fix.** They take the codes from `Errc`.

**Test.** `Metrics.HaveASeriesForEveryErrorThatCanStick` in tests/tools.
