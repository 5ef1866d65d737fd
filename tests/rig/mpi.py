"""Open MPI's programs, between the rig's hosts."""

import os
import subprocess
from collections.abc import Sequence
from pathlib import Path

from rig import BUILD, LANES, network, sh

SCRATCH = os.getcwd()


def prepare(source: Path, hosts: int) -> None:
    # Open MPI names its files by process id, and scenes side by side have the same ids.
    os.environ["TMPDIR"] = SCRATCH
    network(hosts)
    subprocess.run(["mpicc", "-pthread", source, "-o", "program"], check=True)
    sh("ip addr add 10.3.0.100/24 dev br3")
    for host in range(hosts):
        with open(f"config.{host}", "w") as file:
            file.write("insecure = true\n")
            file.writelines(f'[[lane]]\nlisten = "10.{lane}.0.{host + 1}:0"\n' for lane in LANES)
    with open("shell", "w") as file:  # In place of ssh.
        file.write(
            f"""#!/bin/bash
while [[ $1 == -* ]]; do shift; done
host=$((${{1##*.}} - 1)); shift
export FI_STILE_CONFIG={SCRATCH}/config.$host FI_PROVIDER_PATH={BUILD}
exec nsenter --net=/run/netns/h$host unshare --uts bash -c "hostname host$host; $*"
"""
        )
    os.chmod("shell", 0o755)


def launch(
    provider: str, slots: Sequence[int], arguments: str, options: str = "", spare: int = 0
) -> subprocess.CompletedProcess[str]:
    """The last `spare` slots are left for ranks that the program spawns."""
    hosts = ",".join(f"10.3.0.{at + 1}:{count}" for at, count in enumerate(slots))
    command = f"""mpirun --allow-run-as-root --oversubscribe --bind-to none
        --mca plm_rsh_agent {SCRATCH}/shell --mca plm_rsh_no_tree_spawn 1 --mca pml ob1
        --mca osc rdma --mca btl self,tcp,ofi --mca btl_ofi_provider_include {provider}
        --mca btl_tcp_if_include 10.3.0.0/24 --mca oob_tcp_if_include 10.3.0.0/24
        --mca mpi_yield_when_idle 1 --timeout 20 --host {hosts} {options}
        -n {sum(slots) - spare} {SCRATCH}/program {arguments}"""
    return subprocess.run(command.split(), capture_output=True, text=True, check=False)


def run(provider: str, slots: Sequence[int], arguments: str) -> tuple[int, list[str]]:
    """Returns mpirun's status, and the lines in which the program says that something is wrong."""
    done = launch(provider, slots, arguments)
    wrong = sorted(line for line in done.stdout.splitlines() if line.startswith("wrong"))
    print(provider, slots, arguments, f"exit {done.returncode}", *wrong, sep=" | ")
    if done.returncode and not wrong:
        print(done.stderr)
    return done.returncode, wrong
