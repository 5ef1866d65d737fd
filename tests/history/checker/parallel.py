"""A run holds its cores until it has been judged, so the judging uses them all."""

import multiprocessing
import os
from concurrent.futures import ProcessPoolExecutor

_jobs = []  # Workers inherit these, and the history with them. Only results are pickled.


def _do(index):
    function, item = _jobs[index]
    return function(item)


def parallel_map(function, items):
    """What `function` changes is lost with its worker."""
    _jobs[:] = [(function, item) for item in items]
    cores = len(os.sched_getaffinity(0))
    with ProcessPoolExecutor(cores, multiprocessing.get_context("fork")) as workers:
        return list(workers.map(_do, range(len(_jobs))))
