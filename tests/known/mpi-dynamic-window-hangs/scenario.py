"""MPI_Put into a dynamic window on another host. Nothing is broken."""

from pathlib import Path

from mpi import prepare, run
from rig import CONTROL, give_up, verdict

prepare(Path(__file__).with_name("put.c"), hosts=2)
window = "plain" if CONTROL else "dynamic"
status, hung = run("stile", (1, 1), window)
_, hung_elsewhere = run("sockets", (1, 1), window)
if status and not hung:
    give_up(f"mpirun exited with {status}")
verdict(hung, f"{len(hung)} ranks hung in a put, and {len(hung_elsewhere)} over sockets")
