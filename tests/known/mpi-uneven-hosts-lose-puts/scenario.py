"""MPI_Put between three hosts that have different numbers of ranks. Nothing is broken."""

from pathlib import Path

from mpi import prepare, run
from rig import CONTROL, give_up, verdict

prepare(Path(__file__).with_name("puts.c"), hosts=3)
slots = (2, 2, 2) if CONTROL else (2, 1, 1)
status, wrong = run("stile", slots, "allocate 40")
_, wrong_elsewhere = run("sockets", slots, "allocate 40")
if status and not wrong:
    give_up(f"mpirun exited with {status}")
verdict(wrong, f"{len(wrong)} puts were lost in silence, and {len(wrong_elsewhere)} over sockets")
