"""Runs mpi4py's own tests of windows over `sockets` and over `stile`, and compares them.

Each test gets an mpirun of its own, because some crash Open MPI whatever the provider.
Fails if a test passes over `sockets` and not over `stile`.
"""

import argparse
import collections
import concurrent.futures
import os
import pathlib
import subprocess
import sys
import tempfile
import unittest

MODULES = ["test_rma", "test_rma_nb", "test_win"]
PROVIDERS = ["sockets", "stile"]
VERDICTS = ["passed", "skipped", "failed", "crashed", "hung"]
PATIENCE_S = 300
TIMED_OUT = 110  # mpirun's exit status when --timeout ends the job.
HERE = pathlib.Path(__file__).resolve()


def load(folder, names):
    sys.path.insert(0, str(folder))
    return unittest.defaultTestLoader.loadTestsFromNames(names)


def names_in(suite):
    for test in suite:
        yield from names_in(test) if isinstance(test, unittest.TestSuite) else [test.id()]


def run_as_rank(folder, name):
    """Under mpirun. Prints every test's name, or runs one and prints its verdict."""
    from mpi4py import MPI

    if name == "list":
        print(*names_in(load(folder, MODULES)))
        return
    result = unittest.TextTestRunner().run(load(folder, [name]))
    if not result.wasSuccessful():
        print("verdict: failed", flush=True)
        MPI.COMM_WORLD.Abort(1)  # The other ranks may be waiting for this one.
    # A test that has skipped only some of its cases has run the others.
    skipped = any(test.id() == name for test, _ in result.skipped)
    print("verdict: skipped" if skipped else "verdict: passed")


def mpirun(provider, ranks, folder, name):
    with tempfile.TemporaryDirectory() as scratch:
        options = ["-np", str(ranks), "--timeout", str(PATIENCE_S), "--mca", "orte_tmpdir_base", scratch]
        options += ["-x", "FI_STILE_ALLOW_UNSAFE_MPI=1"]  # mpi4py asks for MPI_THREAD_MULTIPLE.
        rank = [sys.executable, "-B", HERE, folder, "--as-rank", name]
        return subprocess.run(
            [HERE.with_name("mpirun"), provider, *options, *rank],
            stdin=subprocess.DEVNULL, capture_output=True, text=True, errors="replace", check=False,
        )


def judge(provider, name, arguments):
    job = mpirun(provider, arguments.ranks, arguments.folder, name)
    (arguments.logs / f"{name}.{provider}.log").write_text(job.stdout + job.stderr)
    if job.returncode == 0:
        return "passed" if "verdict: passed" in job.stdout else "skipped"
    if "verdict: failed" in job.stdout:
        return "failed"
    return "hung" if job.returncode == TIMED_OUT else "crashed"


def compare(arguments):
    arguments.logs.mkdir(parents=True, exist_ok=True)
    listing = mpirun("sockets", 1, arguments.folder, "list")
    names = listing.stdout.split()
    if listing.returncode != 0 or not names:
        sys.exit(f"cannot list the tests:\n{listing.stderr}")
    with concurrent.futures.ThreadPoolExecutor(arguments.jobs) as pool:
        runs = {(n, p): pool.submit(judge, p, n, arguments) for n in names for p in PROVIDERS}
    verdict = {key: run.result() for key, run in runs.items()}

    for name in names:
        if any(verdict[name, provider] != "passed" for provider in PROVIDERS):
            print(name, *(f"{provider}: {verdict[name, provider]}" for provider in PROVIDERS), sep="  ")
    counts = {p: collections.Counter(verdict[name, p] for name in names) for p in PROVIDERS}
    for provider in PROVIDERS:
        print(f"{provider}:", ", ".join(f"{counts[provider][v]} {v}" for v in VERDICTS))
    lost = [n for n in names if verdict[n, "sockets"] == "passed" != verdict[n, "stile"]]
    print(f"{len(lost)} of {len(names)} pass over sockets alone; the logs are in {arguments.logs}")
    return 1 if lost or not counts["sockets"]["passed"] else 0


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=pathlib.Path, help="the test folder of mpi4py's source")
    parser.add_argument("--logs", type=pathlib.Path, default="mpi4py-logs")
    parser.add_argument("--ranks", type=int, default=4)
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 4))
    parser.add_argument("--as-rank", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.as_rank:
        return run_as_rank(arguments.folder, arguments.as_rank)
    return compare(arguments)


if __name__ == "__main__":
    sys.exit(main())
