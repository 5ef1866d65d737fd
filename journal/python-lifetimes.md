# Python: who holds the buffer

**Problem.** I/O threads use a Python object's memory after the call has returned. Letting go of it needs the GIL, and
the program may drop any reference, fork, or exit at any moment.

| Option | Why not, or why |
|---|---|
| The `Operation` holds it | `peer.put(...)` with the result ignored would free it under the socket |
| A thread that takes completions, and the GIL | One more wake-up in every wait, and a thread that wants the GIL while the interpreter exits |
| **The endpoint holds it, and every call on it takes in the completions** | Chosen. They come in order, so a queue matches them up. The price: an idle endpoint keeps its last buffers until it is next used or closed |

So no thread of ours ever takes the GIL, and a thread that holds it can wait for ours without deadlock. For asyncio an endpoint has
its queue's descriptor. Counters have only a doorbell, so all of a node's regions share one, and one thread turns its rings into an eventfd while a task waits.

**Exit.** Python 3.11 ends a daemon thread that asks for the GIL during exit by unwinding its stack. Under pybind11's
`gil_scoped_release` that begins in a destructor, and aborts the process. Ours catches the unwinding, and sleeps.

**Fork.** A child must not even destroy what it inherited: it would join threads that it does not have, and remove its parent's files. It leaks them.

**Building.** `pip install .` should work where only Debian's packages can be had, and pip downloads any backend that a project names.
CMake makes the whole package anyway, so the backend is a hundred lines in the tree.

**Wrong guess.** A revoked region kept its doorbell. For a `SharedRegion` that is inside the mapping, so the file outlived `close()`, and
readers never saw it abandoned. A test found it.

## Work that nobody refers to

**Problem.** A function that put, fenced, added and returned dropped its endpoint, which cancelled all three in silence. That was documented, and still wrong.

| Option | Why not, or why |
|---|---|
| Warn, and cancel | The obvious program would still deliver nothing |
| Wait in `__del__` | Two seconds, for a dead peer, wherever the collector happens to run |
| The node keeps it until its next call | There may be no next call, and so no report |
| **A Python thread keeps it until it is done** | Chosen. It exists only while there is such work, so a program that waits for its operations never has it |

A failure that no caller was given goes to `logging`, as asyncio's unretrieved exceptions do. `warnings` would fold repeats into one.

Three things about exit. A process that `multiprocessing` forks runs no `atexit` handlers, so the work is also waited for in `threading`'s own
hook. A handler that runs after ours may make more work, so from then on a dropped endpoint does wait in `__del__`. And the first version
built an exception in order to log it, which a test showed to be an `ImportError` at the very end of an exit.
