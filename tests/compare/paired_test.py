"""./dev bench paired: the turns, the ratios, and one small round."""

import itertools
import json
import os
import random
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

PAIRED = Path(__file__).resolve().parents[2] / "bench/paired"
sys.path.insert(0, str(PAIRED))

from jobs import JOBS  # noqa: E402
from ratios import ratio  # noqa: E402
from turns import Variant, schedule  # noqa: E402


def run(*arguments: str) -> "subprocess.CompletedProcess[str]":
    small = ["--job", "block", "--rounds", "1", "--bursts", "2"]
    command = [sys.executable, "-B", str(PAIRED), "--build", os.environ["STILE_BUILD"], *small]
    return subprocess.run([*command, *arguments], capture_output=True, text=True)


class Paired(unittest.TestCase):
    def test_every_variant_has_every_burst_and_no_two_turns_overlap(self) -> None:
        for job in JOBS.values():
            draw = random.Random(1)
            bursts = [sorted(job.draw_burst(draw, 32)) for _ in range(10)]
            turns = schedule(bursts, 3, 2, draw)
            for own in turns:
                self.assertEqual([turn.burst for turn in own], bursts)
            in_order = sorted(itertools.chain(*turns), key=lambda turn: turn.at_us)
            for earlier, later in itertools.pairwise(in_order):
                self.assertLess(earlier.at_us + earlier.burst[-1].at_us, earlier.until_us)
                self.assertLess(earlier.until_us, later.at_us)

    def test_what_slows_a_whole_round_leaves_no_doubt_and_disagreement_does(self) -> None:
        mean, error = ratio([0.9, 9, 90], [1, 10, 100])
        self.assertAlmostEqual(mean, 0.9)
        self.assertAlmostEqual(error, 0)
        mean, error = ratio([1.1, 1, 1 / 1.1], [1, 1, 1])
        self.assertAlmostEqual(mean, 1)
        self.assertAlmostEqual(error, 0.237, places=3)

    def test_a_variant_has_an_environment_a_program_and_flags(self) -> None:
        self.assertEqual(
            Variant.parse("a: X=1 old/bench --ring-mib=2", Path("usual")),
            Variant("a", {"X": "1"}, "old/bench", ["--ring-mib=2"]),
        )
        self.assertEqual(Variant.parse("b:", Path("usual")), Variant("b", {}, "usual", []))

    def test_a_round_reports_every_block_of_every_variant(self) -> None:
        with tempfile.NamedTemporaryFile("r") as file:
            done = run("even:", "crew: --crew", "--sockets", "--json", file.name)
            self.assertEqual(done.returncode, 0, done.stderr)
            found = json.load(file)
        blocks = {name: rounds[0]["report"]["handoffs"]["done"] for name, rounds in found.items()}
        self.assertEqual(blocks, dict.fromkeys(("even", "crew", "1-socket", "3-sockets"), 20))

    def test_a_variant_that_fails_ends_the_comparison_with_no_table(self) -> None:
        done = run("good:", "bad: /bin/false")
        self.assertEqual((done.returncode, done.stdout), (1, ""))
        self.assertIn("bad did not start", done.stderr)


if __name__ == "__main__":
    unittest.main()
