"""Compares builds, settings and plain sockets, which take turns burst by burst.

A variant is 'NAME: [VARIABLE=VALUE...] [PROGRAM] [FLAG...]', where PROGRAM is a stile-bench and
the flags are those of its `replay`. The flag --crew leaves --even-harness out.
Each figure is followed by its ratio to the first variant's, with a 95% interval.
"""

import argparse
import json
import os
import sys
import tempfile
from dataclasses import asdict, replace
from pathlib import Path

import ratios
from jobs import JOBS
from turns import Failed, Outcome, Variant, run_round

ROOT = Path(__file__).resolve().parents[2]
SOCKETS = ["1-socket: --plain-sockets", "3-sockets: --plain-sockets --stripes 3"]


def positive(text: str) -> int:
    if int(text) < 1:
        raise argparse.ArgumentTypeError("must be 1 or more")
    return int(text)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="./dev bench paired", description=__doc__)
    add = parser.add_argument
    add("variants", nargs="*", metavar="VARIANT", help="default: this build twice, and --sockets")
    jobs = "; ".join(f"{name}: {job.about}" for name, job in JOBS.items())
    add("--job", choices=JOBS, default="free", help=jobs)
    add("--sockets", action="store_true", help="add one plain socket a pair, and three")
    add("--no-faults", action="store_true", help="spare Stile the job's faults")
    add("--rounds", type=positive, default=6, help="each has new processes; default: %(default)s")
    add("--bursts", type=positive, default=24, help="in a round; default: %(default)s")
    add("--seed", type=int, default=1, help="of the first round; each takes the next")
    add("--mb-s", type=positive, default=1800, help="turns allow for this rate; lower it if they "
        "are overrun; default: %(default)s")  # fmt: skip
    add("--over", nargs="+", metavar="NAME", help="the variants to divide by, a table for each")
    add("--json", type=Path, metavar="FILE", help="write all that every replay reported")
    add("--build", type=Path, default=ROOT / "build", help="has the usual stile-bench")
    options = parser.parse_args()

    texts = options.variants or ["stile:", "again:"]
    if options.sockets or not options.variants:
        texts += SOCKETS
    options.variants = [Variant.parse(text, options.build / "stile-bench") for text in texts]
    names = [variant.name for variant in options.variants]
    options.over = options.over or names[:1]
    if len(set(names)) < len(names) or any(not name or "/" in name for name in names):
        parser.error("each variant needs a name of its own, with no slash, before its colon")
    if not set(options.over) <= set(names):
        parser.error(f"--over takes some of {', '.join(names)}")
    return options


def main() -> None:
    options = parse_options()
    job = replace(JOBS[options.job], fault_every=0) if options.no_faults else JOBS[options.job]
    outcomes: dict[str, list[Outcome]] = {variant.name: [] for variant in options.variants}
    for seed in range(options.seed, options.seed + options.rounds):
        with tempfile.TemporaryDirectory() as scratch:
            try:
                found = run_round(
                    job, options.variants, options.bursts, options.mb_s / 1e3, seed, Path(scratch)
                )
            except (Failed, OSError) as error:
                sys.exit(f"seed {seed}: {error}")
        for rounds, outcome in zip(outcomes.values(), found, strict=True):
            rounds.append(outcome)

    if options.json:
        whole = {name: list(map(asdict, rounds)) for name, rounds in outcomes.items()}
        options.json.write_text(json.dumps(whole) + "\n")
    cores = len(os.sched_getaffinity(0))
    print(f"{options.job}: {options.rounds} rounds of {options.bursts} bursts on {cores} cores")
    for control in options.over:
        print(ratios.table(outcomes, control))


main()
