"""./dev bench: from runs to records, and from records to verdicts."""

import math
import os
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

COMPARE = Path(__file__).resolve().parents[2] / "bench/compare"
sys.path.insert(0, str(COMPARE))

import records
from suites import congested, pair, scale, scoreboard, trade_offs, trains

SUITES = (congested, pair, scale, scoreboard, trade_offs, trains)
CASES = [case for suite in SUITES for case in suite.CASES]


def parse(text):
    return records.parse(text, "records", CASES)


def row(suite, text, label):
    tables = suite.tables(records.by_case(parse(text)))
    return next(row[1:] for _, rows in tables for row in rows if row[0] == label)


class Records(unittest.TestCase):
    def test_no_two_suites_share_a_case(self):
        self.assertEqual(len(CASES), len(set(CASES)))

    def test_what_is_written_is_read_back(self):
        figures = {"a": 2864791, "b": 0.00002, "c": math.inf, "d": None, "e": -1.5}
        written = [records.Record("hot", "here", figures), records.Record("hot", "there", figures)]
        self.assertEqual(parse(records.as_text(written)), written)

    def test_a_line_that_was_cut_short_is_an_error(self):
        for text in ("hot a b\nhot 1\n", "hot a b\not 1 2\n", "# here\nhot 1 2\n"):
            with self.assertRaisesRegex(ValueError, "records:2"):
                parse(text)


class Verdicts(unittest.TestCase):
    def test_ratios_stay_within_a_round_when_another_lacks_a_figure(self):
        text = "hot overloaded\nhot 999\nhot peak overloaded\nhot 10 8\nhot 100 95\nhot 20 17\n"
        self.assertEqual(
            row(scale, text, "...the ratio"),
            ("0.85", "0.8", "≥ 0.9", "**missed** (1 of 3 rounds meet it)"),
        )

    def test_a_train_that_never_ended_misses_even_if_its_control_did_not_end_either(self):
        text = "trains run.hit absent.hit\ntrains inf inf\n"
        self.assertEqual(row(trains, text, "...later than that by")[-1], "**missed**")

    def test_the_peer_is_the_best_rival_in_each_measure(self):
        text = "rate stile stile.cpu ucx ucx.cpu fabric-spin fabric-spin.cpu\nrate 12 1 2 2 3 4\n"
        self.assertEqual(row(pair, text, "Handoffs/s, over the peer's"), ("4", "4", "≥ 3", "met"))
        self.assertEqual(row(pair, text, "CPU a handoff, over the peer's")[0], "0.5")

    def test_the_rivals_get_the_threads_that_stile_starts_under_load(self):
        def bench(arguments):
            return {"threads": 12 if arguments == "pair --depth 32 --seconds 1" else 3}

        self.assertEqual(pair.count_threads(bench, size="--seconds 1")["threads"], 12)

    def test_a_row_of_the_scoreboard_is_held_to_its_control(self):
        text = "port stile.p99 absent.p99\nport 120 100\nport 250 200\nport 600 150\n"
        self.assertEqual(
            row(scoreboard, text, "port: p99, over that with the lane absent"),
            ("1.25", "4", "≤ 1.3", "met (2 of 3 rounds meet it)"),
        )

    def test_a_surge_is_judged_while_it_lasts_and_two_seconds_after_its_backlog(self):
        seconds = [(5, 5, 1), (20, 7, 14), (20, 9, 25), (20, 10, 35), (0, 9, 26), (0, 9, 1)]
        timeline = [
            {"due_bytes": due, "delivered_bytes": delivered, "backlog_bytes": backlog}
            | {"train_us": {"p50": 1000 * n}}
            for n, (due, delivered, backlog) in enumerate(seconds + [(5, 5, 1)] * 4)
        ]
        self.assertEqual(congested.least_to_peak({"timeline": timeline}), 0.9)
        self.assertEqual(congested.p50_afterwards({"timeline": timeline}), 8)
        self.assertEqual(congested.p50_afterwards({"timeline": timeline[:5]}), math.inf)


class Runs(unittest.TestCase):
    def bench(self, arguments, build=os.environ["STILE_BUILD"]):
        with tempfile.TemporaryDirectory() as out:
            options = ["--quick", "--brief", "--out", out, "--build", build]
            command = [sys.executable, "-B", COMPARE, *arguments.split(), *options]
            return subprocess.run(command, capture_output=True, text=True)

    def test_each_round_leaves_a_record_with_the_next_seed(self):
        done = self.bench("trains --cases saturated --rounds 2 --seed 7")
        self.assertEqual(done.returncode, 0, done.stderr)
        rounds = records.by_case(parse(done.stdout))["saturated"]
        self.assertEqual(rounds("seed").values, [7, 8])
        self.assertEqual(len(rounds("reissued").values), 2)

    @unittest.skipUnless(os.geteuid() == 0, "network namespaces need root")
    def test_every_row_of_the_scoreboard_gives_its_ratios(self):
        done = self.bench(f"scoreboard --rounds 1 --rows {','.join(scoreboard.CASES)}")
        self.assertEqual(done.returncode, 0, done.stderr)
        for ratio in scoreboard.ratios(records.by_case(parse(done.stdout))):
            self.assertEqual(bool(ratio.series), "baseline" not in ratio.label, ratio.label)

    def test_a_run_that_fails_ends_the_suite_and_leaves_no_record(self):
        with tempfile.TemporaryDirectory() as build:
            Path(build, "stile-bench").symlink_to("/bin/false")
            done = self.bench("scale --cases kill", build)
        self.assertEqual((done.returncode, done.stdout), (1, ""))
        self.assertIn("scenario kill", done.stderr)


if __name__ == "__main__":
    unittest.main()
