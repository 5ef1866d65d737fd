# A child that was forked by a thread never ended once it had a node

**Status:** fixed.

**Found by** independent testing of the Python package.

**How it showed.** A thread other than the main one called `os.fork()`. In the child it started a node and returned. The child stayed for good, deaf to every signal that can be blocked,
and logged no failure.

**Cause.** Such a child's interpreter never exits: the process ends with its last thread. The node's threads, which block all signals, were left.

**Fix.** The first node in such a child starts a thread that outlasts [all the program's](python-threads-child-closes-under-a-thread.md), daemons too, and then does what an exit would.
A child that was forked by a thread which `threading` did not start must still close its nodes itself.

**Test.** The two tests of a process that ends in bindings/python/tests/unfinished_work_test.py, with the ending `in_a_threads_child`. They fail without the fix.
