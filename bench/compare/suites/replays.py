"""The traces that two suites replay, and the figures that they take from a replay."""

from pathlib import Path

from plan import Run, at, in_ms
from series import divide

TRAIN_P50 = in_ms("train_us.all.p50")
TRAIN_P99 = in_ms("train_us.all.p99")
LANE_FAULTS = ("kill", "stall", "drop")
FAILED = at("handoffs.failed")


def cpu_ms(result):
    return divide(1e3 * result["cpu_s"], result["handoffs"]["done"])


def reissued_percent(result):
    return divide(100 * result["wire"]["reissued_bytes"], result["wire"]["payload_bytes"])


def replay(variant, figures, options="", **how):
    """Of the files that the round was prepared with."""
    files = f"{{scratch}}/{variant}-trace.csv --faults {{scratch}}/{variant}-faults.csv"
    return Run(f"replay {files} {options}", figures, **how)


def write_trains(bench, size, seed, scratch):
    """`scenario trains`, as files, so that any build can be given the very same trace."""
    bench(f"scenario trains --seed {seed} {size} --write {scratch}")
    return {}


def write_quiet_pair(_, size, scratch, **__):
    """`size` trains of 8 blocks, 100 ms apart. Just before each, a lane goes out for 50 ms."""
    due_us = [100_000 * train for train in range(1, int(size) + 1)]
    # The first connects the lanes, so that there are some to lose.
    trace = [f"{at_us},0,1,8,2097152,65536" for at_us in (0, *due_us)]
    for action in ("control", *LANE_FAULTS):
        faults = [f"{at_us - 1000},{action},0,1,{n % 3},50000" for n, at_us in enumerate(due_us)]
        files = {
            "trace": ["at_us,src,dst,blocks,block_bytes,piece_bytes", *trace],
            "faults": ["at_us,action,node,peer,lane,duration_us", *faults * (action != "control")],
        }
        for name, lines in files.items():
            Path(scratch, f"{action}-{name}.csv").write_text("\n".join(lines) + "\n")
    return {}
