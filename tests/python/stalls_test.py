"""`halyard trace --slower-than`, on a real job. tests/inspect/stall_test.cc has the rule's cases."""
import json
import os
import re
import subprocess
import unittest

from harness import LoopbackJob
from programs_test import BUILD, PACKAGE, WithFolder, script

# The step never ends before the tool has, and a save and a span have come just before it.
PROGRAM = """
halyard.init(resilient=True)
checkpoint = halyard.Checkpoint({"u": np.zeros(10)}, interval_steps=5)
def work(first):
    for step in range(7):
        checkpoint.step(step), checkpoint.wait(), halyard.world.sync()
        with halyard.span('a "quoted" name'):
            pass
    if halyard.rank() == 2:
        print("stalling")
        while not os.path.exists(os.environ["END"]):
            time.sleep(0.05)
    halyard.world.sync()
checkpoint.run(work)
"""


class PlantedStalls(WithFolder):
    def test_the_rank_and_its_host_are_named_and_the_timeline_has_steps_saves_and_spans(self) -> None:
        with LoopbackJob(["run"], ["-n", 4, "--", *script(PROGRAM)], hosts=2, END=str(self.folder / "end"), **PACKAGE) as job:
            job.wait_for("stalling")
            run = subprocess.run([BUILD / "bin/halyard", "trace", "--slower-than", "1s", "--timeout", "60s", "--pid",
                                  str(job.launchers[0].process.pid), self.folder / "stall.json"],
                                 env=os.environ, text=True, capture_output=True, timeout=LoopbackJob.LONGEST)
            (self.folder / "end").touch()
            self.assertEqual(job.finish(), 0, job)
        self.assertRegex(run.stdout, r"step 6 has so far taken .*\nthe stall began at rank 2, process \d+ on .* \(host 1\), which was busy")
        events = [each for each in json.loads((self.folder / "stall.json").read_text())["traceEvents"] if each["pid"] == 3]
        steps = {name: {each["args"]["step"] for each in events if re.fullmatch(name, each["name"])}
                 for name in ("step", "save in the background", 'a "quoted" name')}
        self.assertEqual(list(steps.values()), [set(range(7)), {5}, set(range(7))])


if __name__ == "__main__":
    unittest.main()
