# `os.exec*` dropped accepted work in silence

**Status:** fixed.

**Found by** independent testing of the Python package.

**How it showed.** A program handed off four blocks and called `os.execv`. The last never arrived, in ten runs of ten with no fault.

**Cause.** An exec runs no exit handler.

**Fix.** An audit hook waits for all work, and logs what failed, before each exec. It closes nothing, since the exec may fail.

**Cost.** An exec waits for work: two seconds, if the peer is gone. Each audited event of the interpreter calls the hook, which is in C++ for that reason.

**Test.** The two tests of a process that ends in bindings/python/tests/unfinished_work_test.py, with the endings that exec. They fail without the fix.
