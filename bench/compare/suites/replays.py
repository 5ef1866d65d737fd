"""The traces that several suites replay, and the figures that they take from a replay."""

import itertools
import random
from pathlib import Path

from plan import Case, Run, at, in_ms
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


def on_links(scenario, links, runs, nodes=24, seconds=20, toy_seconds=1):
    """`runs` has, by name, a variant of the scenario, its figures, and any more flags."""

    def write(bench, size, seed, scratch):
        bench(f"scenario {scenario} {links} --seed {seed} {size} --write {scratch}")
        return {}

    replays = {
        name: replay(variant, figures, " ".join([links, *flags]), may_be_late=True)
        for name, (variant, figures, *flags) in runs.items()
    }
    toy = f"--nodes 4 --block-bytes 262144 --seconds {toy_seconds}"
    return Case(replays, f"--nodes {nodes} --seconds {{seconds}}", toy, seconds, write)


def write_variant(scratch, variant, trace, faults):
    files = {
        "trace": ["at_us,src,dst,blocks,block_bytes,piece_bytes", *trace],
        "faults": ["at_us,action,node,peer,lane,duration_us", *faults],
    }
    for name, lines in files.items():
        Path(scratch, f"{variant}-{name}.csv").write_text("\n".join(lines) + "\n")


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
        write_variant(scratch, action, trace, faults * (action != "control"))
    return {}


def prefill_trains(draw, seconds):
    """Eight bursts a second. Each of 12 senders has six of the 20 receivers to choose from."""
    burst_us = 0
    while burst_us < seconds * 1e6:
        burst_us += draw.expovariate(8 / 1e6)
        for _ in range(draw.choice((1, 1, 1, 2, 2, 5))):
            src = draw.randrange(12)
            blocks = min(max(int(draw.lognormvariate(4, 0.9)), 1), 200)
            at_us = int(burst_us) + draw.randrange(20_000)
            yield at_us, src, 12 + (2 * src + draw.randrange(6)) % 20, blocks


def write_prefill(_, size, seed, scratch):
    """`size` is the seconds and a block's bytes. Under every 16th train, a port fails."""
    seconds, block_bytes = size.split()
    draw = random.Random(seed)
    trains = sorted(prefill_trains(draw, float(seconds)))
    trace = [",".join(map(str, (*train, block_bytes, 65536))) for train in trains]
    kinds = itertools.cycle((("stall", 50_000), ("drop", 400_000), ("kill", 100_000)))
    faults = [
        f"{at_us + 2000},{action},{dst if n % 2 else src},*,{draw.randrange(3)},{duration_us}"
        for n, ((at_us, src, dst, _), (action, duration_us)) in enumerate(zip(trains[8::16], kinds))
    ]
    write_variant(scratch, "run", trace, faults)
    write_variant(scratch, "control", trace, [])
    return {}
