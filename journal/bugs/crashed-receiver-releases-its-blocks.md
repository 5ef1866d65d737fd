# Python: a program that died of an exception told senders that it had released its blocks

**Status:** fixed in part: not for a block that the dying program drops before its end. 0.4.0 has it.

**Found by** an independent model that tested the clients and connectors.

**How it showed.** A program of an agent's inbox held five blocks, and died of an uncaught exception or of Ctrl-C. The sender's released flush succeeded, 6 of 6. After `SIGKILL` it named all five.

**Cause.** To drop a block releases it, and the interpreter's end drops them all.

**Fix.** Blocks that an uncaught exception leaves to the interpreter's end are abandoned, so their senders name them. So is one whose `with` is left by Ctrl-C, an exit or a task's cancellation.

**What stays a release.** Any other drop, and a `with` that an ordinary exception leaves, as the manual of 0.4.0 says. A receiver may reject a block by raising, and its sender would otherwise send it again for ever. That includes an exception that a thread or `multiprocessing` catches for the program, and the unwinding of a C++ stack.

**What is left.** A second tester showed deaths that drop their blocks on the way: Ctrl-C while a list of them is being built, tasks that are cancelled while they hold one outside a `with`, and `sys.exit(1)`. Those are releases. To take a block whose `data` was never read for unused would fail programs that need only its id, and misses the rest. Only making every drop an abandon is whole, and it breaks each program of 0.4.0 that relies on a drop.

That tester also found that the fix [lost abandons](abandons-are-dropped.md), and [filled the book of releases](abandons-fill-the-release-book.md).

**Test.** `test_nor_has_one_that_an_exception_ends` in bindings/python/tests/releases_test.py. Its last case is expected to fail.
