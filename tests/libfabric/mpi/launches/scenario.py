"""To Open MPI 4, each mpirun on a machine is a host, so three are refused. For tests/rig."""

import os
import subprocess
import time
from pathlib import Path

from rig import BUILD, sh, verdict

os.environ.update(TMPDIR=os.getcwd(), FI_PROVIDER_PATH=BUILD)


def join(*sizes: int) -> tuple[list[int], str]:
    """Gives the launches' statuses, and all that they have said."""
    launches = []
    for number, size in enumerate(sizes):
        os.makedirs(folder := f"{os.getcwd()}/launch{number}", exist_ok=True)  # Or they race.
        command = f"""mpirun --allow-run-as-root --oversubscribe --bind-to none --timeout 120
            --ompi-server file:server --mca orte_tmpdir_base {folder} --mca mpi_yield_when_idle 1
            --mca pml ob1 --mca osc rdma --mca btl self,tcp,ofi --mca btl_ofi_provider_include stile
            -n {size} ./program join {number} {len(sizes)}"""
        with open(f"said{number}", "w") as file:
            launches.append(subprocess.Popen(command.split(), stdout=file, stderr=file))
    statuses = [each.wait() for each in launches]
    return statuses, "".join(Path(f"said{number}").read_text() for number in range(len(sizes)))


sh("ip link add card type veth peer name other")  # Open MPI shuns loopback.
sh("ip addr add 10.0.0.1/24 dev card")
sh("ip link set card up")
sh("ip link set other up")
subprocess.run(["mpicc", Path(__file__).parents[1] / "refusals/puts.c", "-oprogram"], check=True)
server = subprocess.Popen("ompi-server --no-daemonize -r server".split())
while not os.path.exists("server") or not Path("server").read_text():
    assert server.poll() is None
    time.sleep(0.01)

faults = []
statuses, said = join(3, 1)
if any(statuses) or "wrong" in said or "stile: " in said:
    faults.append(f"two launches failed: {statuses} {said}")
statuses, said = join(2, 1, 1)
if not all(statuses) or "wrong" in said or "once for each mpirun" not in said:
    faults.append(f"three launches were not refused: {statuses} {said}")
verdict(faults, "; ".join(faults) or "two launches were right, and three were refused")
