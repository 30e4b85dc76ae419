import tempfile
import unittest
from pathlib import Path
from unittest import mock

from run import Outcome, run_script


class RunScriptTest(unittest.TestCase):
    def test_expects_only_a_failed_check(self):
        expected_outcomes = {
            "raise SystemExit(1)": Outcome.EXPECTED_FAILURE,
            "pass": Outcome.PASSED,
            "raise SystemExit(2)": Outcome.BROKEN,
            "import missing_harness": Outcome.BROKEN,
        }
        for source, expected in expected_outcomes.items():
            with self.subTest(source), tempfile.TemporaryDirectory() as directory:
                script = Path(directory, "script.py")
                script.write_text(source)
                self.assertIs(run_script([str(script)])[0], expected)

    @mock.patch.multiple("run", TIMING_TIMEOUT_SECONDS=1, CLEANUP_TIMEOUT_SECONDS=1)
    def test_never_reports_a_timing_script_as_broken(self):
        with tempfile.TemporaryDirectory() as directory:
            for source in ("raise SystemExit(2)", "import time; time.sleep(600)"):
                script = Path(directory, "script.py")
                script.write_text(source)
                self.assertIs(run_script([str(script)], is_timing=True)[0], Outcome.INCONCLUSIVE)
