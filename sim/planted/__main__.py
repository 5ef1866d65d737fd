"""Plants each bug of bugs.toml in a copy of the protocol, and sees the simulator catch it."""

import argparse
import os
import re
import shlex
import subprocess
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
PROTOCOL = HERE.parents[1] / "src" / "protocol"
FIRST_BATCH_SEEDS = 100
MOST_SEEDS = 400_000
SLOW_WEATHERS = {"congested", "uneven", "unruly", "gridlock", "port", "rails", "pull", "throng"}
SLOW_WEATHERS |= {"cut", "card"}
MOST_SLOW_SEEDS = 6000


class StaleEdit(Exception):
    pass


def plant(bug):
    """The text of each file that the bug changes. An edit matches whatever the layout."""
    texts = {}
    for edit in bug["edit"]:
        name = edit["file"]
        pattern = r"\s*".join(map(re.escape, re.findall(r"\w+|\S", edit["find"])))
        text = texts.get(name) or (PROTOCOL / name).read_text()
        texts[name], count = re.subn(pattern, edit["replace"], text)
        if count != 1:
            raise StaleEdit(f"{bug['name']}: {name} has {count} matches for: {edit['find']}")
    return texts


def build(bug, build_dir, commands):
    """Repeats the build's own commands, for the changed files and the link."""
    folder = build_dir / "planted" / bug["name"]
    folder.mkdir(parents=True, exist_ok=True)
    program = folder / "stile-sim"
    link = commands[-1].replace("-o stile-sim", f"-o {shlex.quote(str(program))}")
    for name, text in plant(bug).items():
        source = folder / Path(name).name
        object_file = source.with_suffix(".o")
        source.write_text(text)
        words = next(shlex.split(c) for c in commands if str(PROTOCOL / name) in c)
        flags = words[: words.index("-MD")]
        subprocess.run([*flags, "-w", "-c", source, "-o", object_file], cwd=build_dir, check=True)
        link = link.replace(words[words.index("-o") + 1], shlex.quote(str(object_file)))
    subprocess.run(link, shell=True, cwd=build_dir, check=True)
    return program


def simulate(program, bug, first, count):
    command = [program, "--threads=2", f"--first={first}", f"--seeds={count}"]
    command += [f"--weather={bug['weather']}"] if "weather" in bug else []
    command += ["--holds"] if bug.get("holds") else []
    command += ["--no-datagrams"] if bug.get("no_datagrams") else []
    return subprocess.run(command, capture_output=True, text=True, check=False)


def hunt(bug, program, sound_program):
    """The first seed that the bug's checker fails and what it says, or None."""
    first, count = 1, FIRST_BATCH_SEEDS
    weather = bug.get("weather")
    while first <= (MOST_SLOW_SEEDS if weather in SLOW_WEATHERS else MOST_SEEDS):
        output = simulate(program, bug, first, count).stdout
        failure = rf"^FAILED {bug['checker']} in .*? seeds: (.*)(?:\n.*--first|, as in seed) (\d+)"
        of_all = rf"^FAILED {bug['checker']} in \d+ {weather} seeds: (.*)"
        if found := re.search(failure, output, re.MULTILINE):
            caught = found[2], found[1]
        elif found := re.search(of_all, output, re.MULTILINE):
            caught = "many", found[1]
        if found:
            # A failure that the protocol has without the bug proves nothing.
            seeds = (found[2], 1) if "--first" in found[0] else (first, count)
            if simulate(sound_program, bug, *seeds).returncode == 0:
                return caught
        first, count = first + count, 2 * count
    return None


def main():
    parser = argparse.ArgumentParser(prog="./dev planted", description=__doc__)
    parser.add_argument("names", nargs="*", help="the bugs to plant (default: all)")
    parser.add_argument("--build", type=Path, default=HERE.parents[1] / "build")
    parser.add_argument("--jobs", type=int, default=max(1, os.cpu_count() // 4))
    parser.add_argument("--edits-only", action="store_true", help="only see that they apply")
    options = parser.parse_args()

    bugs = tomllib.loads((HERE / "bugs.toml").read_text())["bug"]
    if unknown := set(options.names) - {bug["name"] for bug in bugs}:
        parser.error(f"no such bug: {', '.join(sorted(unknown))}")
    bugs = [bug for bug in bugs if not options.names or bug["name"] in options.names]
    try:
        for bug in bugs:
            plant(bug)
    except StaleEdit as error:
        sys.exit(f"An edit in {HERE / 'bugs.toml'} no longer applies.\n{error}")
    if options.edits_only:
        return

    build_dir = options.build.resolve()
    subprocess.run(["ninja", "-C", build_dir, "stile-sim"], check=True)
    listing = ["ninja", "-C", build_dir, "-t", "commands", "stile-sim"]
    commands = subprocess.check_output(listing, text=True).splitlines()
    row = "{:<30}{:<14}{:>7}  {}"
    print(row.format("bug", "checker", "seed", "what it says"))
    missed = 0
    with ThreadPoolExecutor(options.jobs) as pool:
        sound = build_dir / "stile-sim"
        catches = pool.map(lambda bug: hunt(bug, build(bug, build_dir, commands), sound), bugs)
        for bug, caught in zip(bugs, catches):
            missed += caught is None
            print(row.format(bug["name"], bug["checker"], *(caught or ("-", "MISSED"))), flush=True)
    print(f"\n{len(bugs) - missed} of {len(bugs)} bugs were caught.")
    sys.exit(1 if missed else 0)


main()
