"""A notice reaches the launcher through the scripts in packaging/, so that the job saves before it ends."""
import http.server
import os
import re
import subprocess
import tempfile
import threading
import unittest
from pathlib import Path

from harness import Started, program, test_program, until

PACKAGING = Path(__file__).resolve().parents[2] / "packaging"


class Metadata(http.server.BaseHTTPRequestHandler):
    """It answers only a request with the right header, and has no page until the machine is to go."""

    def do_GET(self) -> None:
        self.server.requests += 1
        self.send_response(200 if self.server.has_notice and self.headers["Flavour"] == "of this cloud" else 404)
        self.end_headers()
        self.wfile.write(b"terminate")

    def log_message(self, *_: object) -> None:
        pass


class Notices(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.workload = [test_program("checkpoint_workload"), f"stop={self.folder}/stop", f"directory={self.folder}/saved",
                         "every=1000000000", "step_us=2000"]

    def start(self, *command: object, **variables: str) -> Started:
        job = Started([*command, *self.workload], os.environ | variables)
        self.addCleanup(job.close)
        job.wait_for("restored 0 start", 2)
        return job

    def expect_resumption(self, job: Started) -> None:
        (step,) = set(re.findall(r"interrupted (\d+)", job.out))
        (self.folder / "stop").touch()
        again = subprocess.check_output([program("halyard"), "run", "-n", "2", "--", *self.workload], text=True, timeout=120)
        self.assertIn(f"0 restored {step} directory", again)

    def test_from_a_clouds_metadata(self) -> None:
        server = self.enterContext(http.server.HTTPServer(("127.0.0.1", 0), Metadata))
        server.requests, server.has_notice = 0, False
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.addCleanup(server.shutdown)
        job = self.start(PACKAGING / "cloud/watch-for-notice", "stop|terminate", f"http://127.0.0.1:{server.server_port}/end",
                         "-H", "Flavour: of this cloud", "--", program("halyard"), "run", "-n", 2, "--notice", "2min", "--")
        until(lambda: server.requests >= 2, "two requests")
        self.assertNotIn("SIGTERM", job.out + job.err)
        server.has_notice = True
        self.assertEqual(job.wait(), 143, job)
        self.expect_resumption(job)

    def test_the_watcher_needs_a_page_and_a_command(self) -> None:
        for words in ["gone", "--", "true"], ["gone", "http://127.0.0.1:1/", "--"]:
            run = subprocess.run([PACKAGING / "cloud/watch-for-notice", *words], capture_output=True, text=True, timeout=120)
            self.assertEqual((run.returncode, run.stderr[:6]), (2, "usage:"))

    def test_from_slurm_which_signals_only_the_task(self) -> None:
        mocks = {"srun": 'while [ "${1#--}" != "$1" ]; do shift; done; echo $$ >task; exec "$@"', "scontrol": ""}
        for name, text in mocks.items():
            (self.folder / name).write_text(f"#!/bin/sh\n{text}\n")
            (self.folder / name).chmod(0o755)
        job = self.start("env", "-C", self.folder, "bash", PACKAGING / "slurm/job.sbatch", SLURM_JOB_ID="7",
                         SLURM_JOB_NUM_NODES="1", SLURM_PROCID="0", SPARES="0", RANKS_PER_NODE="2",
                         PATH=f"{self.folder}:{os.environ['BINARIES']}:{os.environ['PATH']}")
        subprocess.run(["kill", (self.folder / "task").read_text().strip()], check=True)
        self.assertEqual(job.wait(), 1, job)
        self.expect_resumption(job)


if __name__ == "__main__":
    unittest.main()
