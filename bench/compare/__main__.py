"""Runs a suite of benchmarks and holds it to its targets, or reports on saved records."""

import argparse
import json
import sys
from pathlib import Path

import measure
import plots
import records
import tables
from suites import congested, pair, scale, scoreboard, trade_offs, trains

ROOT = Path(__file__).resolve().parents[2]
SUITES = {
    "pair": pair,
    "trains": trains,
    "trade-offs": trade_offs,
    "scale": scale,
    "congested": congested,
    "scoreboard": scoreboard,
}
VIAS = ("stile", "sockets", "ucx", "libfabric")


def add_suite_options(add, suite):
    names = list(suite.CASES)

    def rows(text):
        if unknown := [name for name in text.split(",") if name not in names]:
            raise argparse.ArgumentTypeError(f"there is no {unknown[0]} among {', '.join(names)}")
        return text.split(",")

    add("--cases", nargs="+", choices=names, default=names, metavar="CASE", help=", ".join(names))
    add("--rows", dest="cases", type=rows, metavar="CASE,...", help="the same, with commas")
    usual = {"default": getattr(suite, "ROUNDS", 5), "help": "default: %(default)s"}
    add("--rounds", type=int, choices=range(1, 100), metavar="N", **usual)
    add("--seed", type=int, default=1, help="of the first round; each takes the next")
    add("--seconds", type=float, help="of each run, in the cases that are not of a fixed length")
    add("--quick", action="store_true", help="toy sizes, to see that it works")
    add("--via", nargs="+", choices=VIAS, default=VIAS, metavar="VIA", help=", ".join(VIAS))
    add("--earlier", type=Path, metavar="PROGRAM", help="the baseline's stile-bench, to run too")
    add("--brief", action="store_true", help="print the records, and nothing else")
    add("--json", type=Path, metavar="FILE", help="write all that every run reported")
    add("--plots", action="store_true", help="draw the suite's picture too")
    add("--out", type=Path, default=ROOT / "build/comparison", help="default: build/comparison")
    add("--commit", help="to name in the records, where git cannot tell")
    add("--build", type=Path, default=ROOT / "build", help=argparse.SUPPRESS)


def parse_options(words):
    parser = argparse.ArgumentParser(prog="./dev bench", description=__doc__)
    commands = parser.add_subparsers(dest="suite", required=True)
    for name, suite in SUITES.items():
        command = commands.add_parser(name, help=suite.TITLE, allow_abbrev=False)
        add_suite_options(command.add_argument, suite)
    add = commands.add_parser("report", help="Tables and plots from records").add_argument
    saved = sorted((ROOT / "build/comparison").glob("*.txt"))
    add("files", nargs="*", type=Path, default=saved, help="default: build/comparison/*.txt")
    add("--out", type=Path, default=ROOT / "build/comparison", help="default: build/comparison")
    if not words or (words[0].startswith("--") and words[0] != "--help"):
        words = ["pair", *words]
    return parser.parse_args(words)


def conditions_of(found):
    cases = {}
    for record in found:
        rounds = cases.setdefault(record.conditions, {})
        rounds[record.case] = rounds.get(record.case, 0) + 1
    lines = []
    for conditions, rounds in cases.items():
        counts = set(rounds.values())
        each = ", ".join(f"{count} of {case}" for case, count in rounds.items())
        alike = len(cases) == 1 and len(counts) == 1
        lines.append(f"{conditions}. Rounds: {counts.pop() if alike else each}.")
    return lines


def tables_of(suite, found):
    return [table for table in suite.tables(records.by_case(found)) if len(table[1]) > 1]


def draw(suite, found, directory):
    panels = suite.panels(records.by_case(found))
    return plots.draw(directory / suite.PLOT, panels, conditions_of(found))


def run_suite(options):
    suite = SUITES[options.suite]
    found, whole, failure = [], [], None
    try:
        for record, results in measure.rounds(suite, options):
            found.append(record)
            whole.append({"case": record.case, "conditions": record.conditions, "runs": results})
    except (measure.Failed, OSError) as error:
        failure = str(error)  # The rounds so far are still worth having.

    options.out.mkdir(parents=True, exist_ok=True)
    saved = options.out / f"{options.suite}.txt"
    saved.write_text(records.as_text(found))
    if options.json:
        options.json.write_text(json.dumps(whole, indent=1) + "\n")
    if options.plots:
        draw(suite, found, options.out)
    if options.brief:
        print(records.as_text(found), end="")
    else:
        for title, rows in tables_of(suite, found):
            print(f"\n{title}\n{tables.as_plain(rows)}")
        print("", *conditions_of(found), f"The records are in {saved}", sep="\n")
    sys.stdout.flush()
    sys.exit(failure)


def report(options):
    cases = {case for suite in SUITES.values() for case in suite.CASES}
    try:
        found = [r for file in options.files for r in records.parse(file.read_text(), file, cases)]
    except (ValueError, OSError) as error:
        sys.exit(str(error))
    if not found:
        sys.exit("there are no records")

    options.out.mkdir(parents=True, exist_ok=True)
    parts = ["# Results", "`./dev bench report` writes this page and its plots from the records."]
    for suite in SUITES.values():
        if own := [record for record in found if record.case in suite.CASES]:
            parts += [f"## {suite.TITLE}", *conditions_of(own)]
            if draw(suite, own, options.out):
                parts.append(f"![The figures below, as bars]({suite.PLOT})")
            for title, rows in tables_of(suite, own):
                parts += [f"### {title}", tables.as_markdown(rows)]
    page = "\n\n".join(parts) + "\n"
    (options.out / "results.md").write_text(page)
    print(page, end="")


def main():
    options = parse_options(sys.argv[1:])
    (report if options.suite == "report" else run_suite)(options)


main()
