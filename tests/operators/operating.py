"""What the tests of --hostfile and --metrics share."""
import http.client
import json
import os
import subprocess
import tempfile
import unittest
from pathlib import Path
from typing import Any

from harness import Started, program, test_program, until
from harness.job import reserve_port

HALYARD = program("halyard")
WALKER = test_program("operators_walker")


class Case(unittest.TestCase):
    """Each test has a working directory and a port of its own."""

    maxDiff = None

    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory())).resolve()
        self.port: int = self.enterContext(reserve_port()).getsockname()[1]
        self.serve = ["--metrics", f"127.0.0.1:{self.port}"]
        self.environment = dict(os.environ)

    def start(self, *command: object, **popen_arguments: Any) -> Started:
        started = Started(command, self.environment, cwd=self.folder, **popen_arguments)
        self.addCleanup(started.close)
        return started

    def script(self, name: str, text: str) -> None:
        (self.folder / name).write_text(f"#!/bin/sh\n{text}\n")
        (self.folder / name).chmod(0o755)

    def ask(self, method: str = "GET", path: str = "/metrics") -> tuple[int, str]:
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=60)
        try:
            connection.request(method, path)
            response = connection.getresponse()
            return response.status, response.read().decode()
        finally:
            connection.close()

    def scrape(self) -> dict[str, float]:
        """Empty while nothing answers."""
        try:
            samples = [line.split() for line in self.ask()[1].splitlines() if not line.startswith("#")]
        except ConnectionError:
            return {}
        return {name.removeprefix("halyard_"): float(value) for name, value in samples}

    def await_metrics(self, job: Started, **expected: float) -> dict[str, float]:
        def look() -> dict[str, float] | None:
            self.assertFalse(job.exited, job)
            found = self.scrape()
            return found if expected.items() <= found.items() else None
        return until(look, lambda: f"{expected} in {self.scrape()}: {job}", interval=0.05)

    def top(self, job: Started) -> dict[str, Any]:
        command = [HALYARD, "top", "--json", "--interval", "50ms", "--pid", str(job.process.pid)]
        return json.loads(subprocess.check_output(command))["metrics"]

    def finish(self, job: Started, ranks: int) -> None:
        (self.folder / "stop").touch()
        (self.folder / "hold").unlink(missing_ok=True)
        self.assertEqual((job.wait(), job.out.count("arrived")), (0, ranks), job)
