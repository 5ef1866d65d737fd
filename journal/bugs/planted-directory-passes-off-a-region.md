# Another user could still pass off a forged region, by making its directory first

**Status:** fixed.

**Found by** independent testing of the fix for [planted regions](planted-region-is-believed.md).

**How it showed.** The region was to be `/dev/shm/stile/region`. After a boot, `nobody` made that directory with a forged file
in it, and a program of root's read the forged counter.

**Cause.** Only the last directory was looked at, and its owner was believed, whoever that was. Links were checked only at the
end of the path.

**Fix.** `open_unless_planted` (src/values/planted_files.cpp) walks the whole path by descriptors, and checks each link and the
file. A directory that anybody could have made lends no trust to what is in it, at any depth. One's own file in such a directory
is still opened. The advice now names a place under `/run`.

**Cost.** Root can no longer open an ordinary user's region in that user's own directory under `/dev/shm` or `/tmp`.

**Test.** `SharedRegions.AreNotBelievedIfAnotherUserMayHavePlantedADirectoryOnTheWay` in tests/values/shared_region_test.cpp,
which fails without the fix. Its second half needs root, to give the files away.
