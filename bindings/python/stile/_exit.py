"""The last moment at which any process, a child of multiprocessing too, still runs Python code.

Such a child runs no `atexit` handler. It calls `threading._shutdown()`, which joins the threads
that are not daemons, and then `os._exit()`. The hooks that `threading` offers run before that
join, while those threads may still be making work, or waiting to hear of it.
"""

import sys
import threading
from collections.abc import Callable


def after_threads(call: Callable[[], None]) -> None:
    """Makes the call at exit, once every thread that is not a daemon has ended."""
    join_threads: Callable[[], None] = getattr(threading, "_shutdown")

    def shutdown() -> None:
        try:
            join_threads()
        finally:
            call()

    def outlast_the_others() -> None:
        while others := [each for each in threading.enumerate() if _holds_up_the_exit(each)]:
            others[0].join()
        call()

    setattr(threading, "_shutdown", shutdown)
    # Too late, if we were imported by one of the threads that it is joining.
    if getattr(threading, "_SHUTTING_DOWN", False) and _is_a_child():
        threading.Thread(target=outlast_the_others, name="stile-exit", daemon=False).start()


def _holds_up_the_exit(thread: threading.Thread) -> bool:
    return not thread.daemon and thread is not threading.current_thread() and thread.is_alive()


def _is_a_child() -> bool:
    multiprocessing = sys.modules.get("multiprocessing")
    return multiprocessing is not None and multiprocessing.parent_process() is not None
