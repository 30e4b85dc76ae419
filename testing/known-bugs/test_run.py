import tempfile
import unittest
from pathlib import Path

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
