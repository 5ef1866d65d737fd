# A salvage kept nothing of a short file, and `discard` did not start on an empty one

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it showed.** A file that had lost its last, unused page was refused under `salvage`. One with no bytes, or a zeroed first page, was refused under `discard` too.

**Cause.** A file whose label, header and length disagreed was never opened.

**Fix.** `SlotsRemains` reads such a file into a copy, with the header's sizes or else the configured ones, and the checksums decide. We first meant to extend the file in place. But if that start failed, the next would have believed a file of 0.3 with zeros in it.

**Test.** `Damage.ThatCutsTheFileShort...`, `ThatWipesTheLabelAndTheHeader...`, `ThatLeavesNothing...` and `IsNotAssumedOfSomebodyElsesFile` in tests/inbox.
