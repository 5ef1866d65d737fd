"""MPI_MIN on a long, between two hosts. The control adds."""

from pathlib import Path

import mpi
from rig import CONTROL, give_up, verdict

mpi.prepare(Path(__file__).with_name("least.c"), 2)
done = mpi.launch("stile", (1, 1), "sum" if CONTROL else "")
aborted = "unsupported atomic op" in done.stderr
if done.returncode and not aborted:
    give_up(done.stderr)
verdict(aborted, f"mpirun gave {done.returncode}: {done.stderr[:160]}")
