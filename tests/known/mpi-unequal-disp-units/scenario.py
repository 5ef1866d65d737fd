"""Two hosts with one rank each. In the control every rank gives the same disp_unit."""

from pathlib import Path

import mpi
from rig import CONTROL, give_up, verdict

mpi.prepare(Path(__file__).with_name("units.c"), 2)
done = mpi.launch("stile", (1, 1), "8" if CONTROL else "1")
print(done.stdout, done.stderr)
if done.returncode and "stile: " not in done.stderr:
    give_up(f"mpirun gave {done.returncode}")
wrong, refused = done.stdout.count("wrong"), done.stdout.count("refused")
verdict(wrong, f"{wrong} entries were wrong in silence, and {refused} puts were refused")
