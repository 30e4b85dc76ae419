import re
import shutil
import tempfile
import unittest
from pathlib import Path
from unittest import mock

from run import DIRECTORY, ROOT, Outcome, run_script


class IndexTest(unittest.TestCase):
    def test_readme_lists_every_expected_failure(self) -> None:
        listed_ids = set(re.findall(r"^- ([\w-]+):", (ROOT / "README.md").read_text(), re.MULTILINE))
        indexed_ids = {line.split("\t")[0] for line in (DIRECTORY / "index.tsv").read_text().splitlines()}
        self.assertEqual(indexed_ids - listed_ids, set())


class RunScriptTest(unittest.TestCase):
    def test_expects_only_a_failed_check(self):
        expected_outcomes = {
            "raise SystemExit(1)": Outcome.EXPECTED_FAILURE,
            "pass": Outcome.PASSED,
            "raise SystemExit(2)": Outcome.BROKEN,
            "import missing_harness": Outcome.BROKEN,
            "undefined_name": Outcome.BROKEN,
        }
        for source, expected in expected_outcomes.items():
            with self.subTest(source), tempfile.TemporaryDirectory() as directory:
                script = Path(directory, "script.py")
                script.write_text(source)
                self.assertIs(run_script([str(script)])[0], expected)
                self.assertIs(run_script([str(script)], is_timing=True)[0], expected)

    def test_distinguishes_an_unavailable_cluster_from_a_crash(self):
        for error_name, is_timing, expected in [
            ("ClusterUnavailableError", True, Outcome.INCONCLUSIVE),
            ("ClusterUnavailableError", False, Outcome.BROKEN),
            ("KeyError", True, Outcome.BROKEN),
        ]:
            with self.subTest(error_name, is_timing=is_timing), tempfile.TemporaryDirectory() as directory:
                shutil.copy(DIRECTORY / "clients/harness.py", directory)
                script = Path(directory, "script.py")
                script.write_text(f"from harness import *\ndef main(): raise {error_name}\nrun_main(main)")
                self.assertIs(run_script([str(script)], is_timing)[0], expected)

    @mock.patch.multiple("run", TIMING_TIMEOUT_SECONDS=1, CLEANUP_TIMEOUT_SECONDS=1)
    def test_reports_an_overloaded_timing_script_as_inconclusive(self):
        with tempfile.TemporaryDirectory() as directory:
            for source in ("raise SystemExit(3)", "import time; time.sleep(600)"):
                script = Path(directory, "script.py")
                script.write_text(source)
                self.assertIs(run_script([str(script)], is_timing=True)[0], Outcome.INCONCLUSIVE)
