# A rejection before the first scrape fired no alert

**Status:** fixed.

**Found by** independent testing of the alert rules.

**How it showed.** An application's first put was out of bounds. Its counter was 1 from the first scrape on, and nothing ever
fired.

**Cause.** `StileOperationsRejected` and `StileDataDamaged` asked for an increase. A series that begins at 1 has none, nor has one
that is 1 both before and after a restart.

**Fix.** Both also fire for a count above zero in a series that is new, or on a node whose start time has changed within the
window.

**Cost.** A Prometheus that is new, or has not seen a node for over an hour, reports that node's old rejections and damage once.

**Test.** "what happened before the first scrape fires too, and again after a restart" in tests/operations/alerts_test.yml, which
fails without the fix.
