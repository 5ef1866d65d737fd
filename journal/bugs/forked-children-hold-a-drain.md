# Children of `multiprocessing` kept a drain from ending

**Status:** fixed in part: only for children that return, with [no daemon thread](forked-child-releases-unused-blocks.md). No release had it.

**Found by** an independent model that tried to break the fixes of drains.

**How it showed.** A program ran a child every second, which got 8 bytes and returned. The drain failed after 30 s.

**Cause.** A forked child runs no `atexit` handler. It waited for its work but closed no node, and so said no goodbye.

**Fix.** Such a child stops its own nodes once its threads and its work have ended. One that will run exit handlers does not, since they may need its nodes.

**What is left.** The end of `with Pool()` kills its workers, so they count as any killed client does. And a node that an open service still holds, such as that of weights, is not stopped.

**Test.** tests/scenes/drain-ends-beside-forked-children.
