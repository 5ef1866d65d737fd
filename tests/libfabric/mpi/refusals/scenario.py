"""Open MPI 4's lossy jobs end with a message, and its others run. For tests/rig."""

import os
import subprocess
from collections.abc import Sequence
from pathlib import Path

from mpi import launch, prepare
from rig import BUILD, sh, verdict

OVERRIDE = "FI_STILE_ALLOW_UNSAFE_MPI"
faults = []


def expect_refusal(slots: Sequence[int], arguments: str, reason: str, spare: int = 0) -> None:
    job = launch("stile", slots, arguments, spare=spare)
    if not job.returncode or reason not in job.stderr or OVERRIDE not in job.stderr or job.stdout:
        faults.append(f"{slots} {arguments} was not refused: {job.stdout} {job.stderr}")


def expect_right_answers(
    slots: Sequence[int], arguments: str, options: str = "", spare: int = 0
) -> None:
    job = launch("stile", slots, arguments, options, spare)
    if job.returncode or job.stdout or OVERRIDE in job.stderr:
        faults.append(f"{slots} {arguments} {options} failed: {job.stdout} {job.stderr}")


prepare(Path(__file__).with_name("puts.c"), hosts=3)
expect_refusal((2, 1, 1), "1111", "three or more hosts")
expect_refusal((2, 2, 2), "010111", "three or more hosts")
expect_refusal((1, 1), "11 threads", "MPI_THREAD_MULTIPLE")
expect_right_answers((2, 1), "111")
expect_right_answers((1, 4), "11111")
expect_right_answers((2, 2, 2), "111111", f"-x {OVERRIDE}=1")
expect_right_answers((1, 1), "11 threads", f"-x {OVERRIDE}=1")
for way in "spawn", "connect":
    expect_refusal((2, 1, 1), f"{way} 2", "spawned or joined", spare=2)
    expect_right_answers((2, 2), f"{way} 2", spare=2)

sh("ip link set lo up")
settings = {"OMPI_MCA_btl": "self,ofi", "OMPI_MCA_btl_ofi_provider_include": "stile"}
settings |= {"OMPI_MCA_pml": "ob1", "FI_PROVIDER_PATH": BUILD}
alone = subprocess.run(["./program", "0"], env=os.environ | settings, capture_output=True)
if alone.returncode or OVERRIDE.encode() in alone.stderr:
    faults.append(f"a process with no launcher failed: {alone.stderr!r}")
verdict(faults, "; ".join(faults) or "each job was refused, or right")
