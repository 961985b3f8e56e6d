"""Short runs of the campaigns, and of their judges against promises that are broken on purpose."""
import json
import subprocess
import sys
import unittest
from pathlib import Path

from harness import skip_without_namespaces


def start(campaign: str, *arguments: object) -> subprocess.Popen:
    return subprocess.Popen([sys.executable, "-B", Path(__file__).with_name(f"{campaign}.py"), *map(str, arguments)], stdout=subprocess.PIPE, text=True)


class Campaign(unittest.TestCase):
    def totals_of(self, campaign: subprocess.Popen) -> dict[str, int]:
        said = campaign.communicate()[0]
        self.assertEqual(campaign.returncode, 0, said)
        print(said)
        return json.loads(said.splitlines()[-1])


class ShortJobs(Campaign):
    def test_none_hangs_and_every_status_is_true(self) -> None:
        totals = self.totals_of(start("short_jobs", "--count", 24, "--lanes", 12))
        self.assertGreater(totals["had to succeed"], 10)
        self.assertGreater(totals["failed with no results"], 0)


class OperatorsLife(Campaign):
    def test_no_saved_step_is_lost(self) -> None:
        totals = self.totals_of(start("operators_life", "--count", 4, "--events", 6))
        self.assertGreater(totals["event: resumption"], 0)


class PlantedFaults(unittest.TestCase):
    def test_the_judges_catch_each(self) -> None:
        short, life = ["short_jobs", "--seed", 10], ["operators_life", "--events", 1]
        plants = {"false-success": (["short_jobs", "--seed", 6], "status 0 with no results"),
                  "false-failure": (short, "it should have succeeded, and has results"),
                  "wrong-result": (short, "a wrong result"),
                  "hang": ([*short, "--hang-seconds", 10], "a hang on the machines"),
                  "leftover": ([*short, "--hang-seconds", 10], "a process that was left behind"),
                  "erased-disks": (life, r"the saved step \d+ is lost"),
                  "foreign-state": (life, "a wrong state"),
                  "silence": (life, "it went back in silence")}
        runs = {plant: start(*command, "--plant", plant) for plant, (command, _) in plants.items()}
        for plant, (_, complaint) in plants.items():
            with self.subTest(plant):
                self.assertRegex(runs[plant].communicate()[0], f"VIOLATION.*{complaint}")
                self.assertEqual(runs[plant].returncode, 1)


if __name__ == "__main__":
    skip_without_namespaces()
    unittest.main()
