"""The last moment at which any process, a child of multiprocessing too, still runs Python code.

Such a child runs no `atexit` handler. It calls `threading._shutdown()`, which joins the threads
that are not daemons, and then `os._exit()`. The hooks that `threading` offers run before that
join, while those threads may still be making work, or waiting to hear of it.
"""

import os
import sys
import threading
import time
from collections.abc import Callable
from typing import Any

from . import _work

_LOOK_EVERY_S = 0.05
_watched_process: int | None = None
_watches_results = False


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


def skips_exit_handlers() -> bool:
    """Whether multiprocessing has forked this process, and will end it without `atexit`.

    A child that it has spawned runs those handlers, as any does where these modules import that.
    """
    forkers = "multiprocessing.popen_fork", "multiprocessing.forkserver"
    frame = sys._current_frames().get(threading.main_thread().ident or 0)
    while frame is not None and frame.f_globals.get("__name__") not in forkers:
        frame = frame.f_back
    return frame is not None and "atexit" not in frame.f_globals


def has_daemon_threads() -> bool:
    """Of the program's, once `threading` has joined the others."""
    return any(each.daemon and _was_started_by_threading(each) for each in threading.enumerate())


def in_place_of_an_exit(call: Callable[[], None]) -> None:
    """In a child that was forked by a thread, makes the call once all its threads have ended.

    Its interpreter never exits. It ends with its last thread, and a node's would never end.
    """
    global _watched_process
    main = threading.main_thread()
    if _watched_process == os.getpid() or not _was_started_by_threading(main):
        return
    if _runs_a_child(main):
        return

    def watch() -> None:
        main.join()
        idle_looks = 0
        while idle_looks < 2:  # A thread that `_thread` has just started has no frame yet.
            time.sleep(_LOOK_EVERY_S)
            idle_looks = 0 if _has_threads_of_its_own() else idle_looks + 1
        call()

    _watched_process = os.getpid()
    if _work.start_thread(watch) is None:
        _watched_process = None


def before_a_pools_results(call: Callable[[], None]) -> None:
    """In a worker of `multiprocessing.Pool`, makes the call as each task ends.

    Once it has the results, the end of `with Pool()` kills its workers. The worker's loop may be
    running already, and offers no hook. But it looks up the pickler for each result, and holds no
    lock meanwhile.
    """
    global _watches_results
    reduction = sys.modules.get("multiprocessing.reduction")
    pickler = getattr(reduction, "ForkingPickler", None)
    if _watches_results or pickler is None or not (_is_a_child() or _is_becoming_a_child()):
        return
    if not isinstance(method := vars(pickler).get("dumps"), classmethod):
        return  # Somebody has put another in its place.
    pickle = method.__func__

    def dumps(*arguments: Any, **keywords: Any) -> Any:
        worker = getattr(sys.modules.get("multiprocessing.pool"), "worker", None)
        queue = sys._getframe().f_back
        if queue and queue.f_back and queue.f_back.f_code is getattr(worker, "__code__", None):
            call()
        return pickle(*arguments, **keywords)

    pickler.dumps = classmethod(dumps)
    _watches_results = True


def _is_becoming_a_child() -> bool:
    """One that was spawned imports the main module before it knows its parent."""
    return hasattr(sys.modules["multiprocessing"].current_process(), "_inheriting")


def _runs_a_child(thread: threading.Thread) -> bool:
    """Whether multiprocessing will end the process. What its child forks only looks like one."""
    base = getattr(sys.modules.get("multiprocessing.process"), "BaseProcess", None)
    life = getattr(getattr(base, "_bootstrap", None), "__code__", None)
    frame = sys._current_frames().get(thread.ident or 0)
    while frame is not None and frame.f_code is not life:
        frame = frame.f_back
    return frame is not None


def _has_threads_of_its_own() -> bool:
    """Whether the program has any. Ours may last for as long as a node does."""
    if any(map(_was_started_by_threading, threading.enumerate())):
        return True
    for frame in sys._current_frames().values():
        while frame.f_back is not None:
            frame = frame.f_back
        if frame.f_globals is not vars(_work):
            return True
    return False


def _was_started_by_threading(thread: threading.Thread) -> bool:
    adopted = getattr(threading, "_MainThread"), getattr(threading, "_DummyThread")
    return not isinstance(thread, adopted)


def _holds_up_the_exit(thread: threading.Thread) -> bool:
    return not thread.daemon and thread is not threading.current_thread() and thread.is_alive()


def _is_a_child() -> bool:
    multiprocessing = sys.modules.get("multiprocessing")
    return multiprocessing is not None and multiprocessing.parent_process() is not None
