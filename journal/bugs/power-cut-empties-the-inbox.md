# A power cut soon after an agent's start destroyed blocks that had been synced

**Status:** fixed.

**Found by** an independent model that tested the operator's tools.

**How it showed.** On ext4 and XFS, five blocks that a clean stop had synced were gone if the next agent had run for under 30 s, mostly with nothing logged.

**Cause.** The successor's copy was renamed over the old file, and the directory synced, but not the copy.

**Fix.** The new file is synced before its rename, and the directory after it, always. The first fix synced only a file that had inherited blocks, and the tester showed that a new agent's file then vanished with no warning.

**Test.** `AServersFile.IsSyncedBeforeItGetsItsName` in tests/inbox checks the order of the calls. The tester's scene, which cuts a loop device, held on both file systems.
