# A check before each commit

**The problem.** [The gate](a-gate-that-can-be-trusted.md) takes twelve to fifteen minutes and a quiet machine, so it was run late. And its lint saw neither Python nor the tests.

**`./dev check`** is the gate's own runner, on the release build's untimed stage. A list of quick tests would have gone stale; a stage takes in new tests by itself.
The forgeries are untimed but need a history's record, so they are left out with the histories. ccache is set in the environment and not by `-D`, so that the builds which tests make use it too.

**Which files are linted.** Asking git what is new fails in a copy with no history, and a list of the files to check fails silently when someone forgets it.
So [the list](../tests/gate/unlinted.txt) names the files that are *not* checked, and can only shrink. clang-tidy's header filter cannot say "but not these", so its line filter names each header that counts.

**A wrong guess.** We expected GoogleTest's macros to set off several checks. Two existing test files, and a sample of matchers, mocks, death tests and parameters, set off one: the name `PrintTo`.
So no check is off for tests. The cost is time: 37 and 50 s of CPU for those two files.
