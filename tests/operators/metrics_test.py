"""`halyard run --metrics`, and the same numbers in `halyard top --json`."""
import contextlib
import os
import random
import re
import signal
import socket
import subprocess
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import Job, Started, send_signal, until
from operating import HALYARD, WALKER, Case

PAGE = Path(__file__).resolve().parents[2] / "docs/metrics.md"


class Numbers(Case):
    def assert_stalled_for(self, seconds: float, metrics: dict[str, float]) -> None:
        """Takes out the metrics that it checks."""
        self.assertGreater(metrics.pop("slowest_step_seconds"), seconds)
        self.assertAlmostEqual(sum(metrics.pop(f"{name}_ratio") for name in ("computing", "waiting", "saving")), 1)

    def test_follow_a_job_through_a_stall_and_a_restart(self) -> None:
        (self.folder / "hold").touch()
        job = self.start(HALYARD, "run", "-n", 2, "--restarts", 1, *self.serve, "--", WALKER)
        standing = dict(step=20, steps_per_second=0, checkpoint_step=10, restarts_total=0, ranks=2, hosts=1, spares=0)
        found = self.await_metrics(job, **standing)
        self.assertGreater(age := found.pop("checkpoint_age_seconds"), 4)  # the rate's window has passed since the save
        self.assert_stalled_for(4, found)
        self.assertEqual(found, standing)

        shown = self.top(job)
        self.assertEqual(list(shown), re.findall(r"(?m)^\| `halyard_(\w+)`", PAGE.read_text()))
        self.assertGreaterEqual(shown.pop("checkpoint_age_seconds"), age)
        self.assert_stalled_for(4, shown)
        self.assertEqual({name: value for name, value in shown.items() if value is not None}, standing)

        send_signal(job.pids_of(0), signal.SIGKILL)
        job.wait_for("resumed at 10", 2)
        (self.folder / "hold").unlink()
        until(lambda: self.scrape()["step"] > 40, job.__str__)
        self.assertTrue(0 < self.await_metrics(job, restarts_total=1)["steps_per_second"] <= 101)  # a step sleeps 10 ms
        until(lambda: self.scrape().get("step_seconds", 0) >= 0.01, job.__str__)
        self.finish(job, 2)

    def test_cover_a_checkpoint_in_the_programs_own_directory(self) -> None:
        job = self.start(HALYARD, "run", "-n", 2, *self.serve, "--", WALKER, "saved")
        self.assertIn("checkpoint_age_seconds", self.await_metrics(job, checkpoint_step=10))
        self.finish(job, 2)

    def test_come_from_a_spare_that_alone_serves_them(self) -> None:
        job = self.enterContext(Job(2, 2, cwd=self.folder)).launch_all("run", "--restarts", 1, program=[WALKER])
        spare = job.launch_spare("spare", None, "run", "--restarts", 1, *self.serve, program=[WALKER])
        self.assertNotIn("step", self.await_metrics(spare, hosts=2, spares=1, checkpoint_step=10))
        self.finish(spare, 0)

    def test_count_tasks_and_the_restarts_of_those_that_have_ended(self) -> None:
        task = "case $HALYARD_TASK in 0|1|2) ;; 3) exit 9;; *) exec sleep 1000;; esac"
        job = self.start(HALYARD, "run", "-n", 2, "--tasks", 10, "--ranks-per-task", 1, "--restarts", 1, *self.serve, "sh", "-c", task)
        found = self.await_metrics(job, tasks_done=3, tasks_failed=1, tasks_running=2, tasks_waiting=4, restarts_total=1)
        self.assertEqual({name: value for name, value in self.top(job).items() if value is not None}, found)

    def test_are_read_by_the_parser_of_prometheus(self) -> None:
        parse = ["/usr/bin/python3", "-c", "import sys, prometheus_client.parser as p\n"
                 "for each in p.text_fd_to_metric_families(sys.stdin): print(each.type, each.samples[0].name)"]
        if not os.path.exists(parse[0]) or subprocess.run(parse, input=b"", capture_output=True).returncode:
            self.skipTest("python3-prometheus-client is not installed")
        (self.folder / "hold").touch()
        found = self.await_metrics(self.start(HALYARD, "run", "-n", 1, "--restarts", 1, *self.serve, WALKER), step=20, checkpoint_step=10)
        self.assertEqual(subprocess.check_output(parse, input=self.ask()[1], text=True).splitlines(),
                         [f"{'counter' if name == 'restarts_total' else 'gauge'} halyard_{name}" for name in found])


class Clients(Case):
    def walk(self) -> Started:
        job = self.start(HALYARD, "run", "-n", 2, "--restarts", 1, *self.serve, WALKER)
        self.await_metrics(job, checkpoint_step=10)
        until(lambda: "step" in self.scrape(), job.__str__)
        return job

    def connect(self) -> socket.socket:
        return socket.create_connection(("127.0.0.1", self.port), timeout=60)

    def test_find_no_server_unless_it_is_asked_for(self) -> None:
        def listeners(job: Started) -> int:
            job.wait_for("walking", 2)
            return subprocess.check_output(["ss", "-Htlnp"], text=True).count(f"pid={job.process.pid},")
        self.assertEqual(listeners(self.start(HALYARD, "run", "-n", 2, "--restarts", 1, WALKER)), listeners(self.walk()) - 1)

    def test_a_bad_address_is_named_before_any_rank_starts(self) -> None:
        taken = self.enterContext(socket.create_server(("127.0.0.1", 0))).getsockname()[1]
        for address, complaint in [("9100", "ADDR:PORT"), ("127.0.0.1:0", "65535"), ("127.0.0.1:http", "65535"),
                                   ("::1:9100", "brackets"), (f"127.0.0.1:{taken}", "not free")]:
            with self.subTest(address):
                job = self.start(HALYARD, "run", "-n", 1, "--metrics", address, "echo", "started")
                self.assertEqual((job.wait(), job.out), (1, ""), job)
                self.assertRegex(job.err, f"--metrics {address}: .*{complaint}")

    def test_can_only_read_the_one_page(self) -> None:
        job = self.walk()
        self.assertEqual(self.ask("HEAD"), (200, ""))
        self.assertEqual(self.ask(path="/metrics?any=thing")[0], 200)
        self.assertEqual([self.ask(method)[0] for method in ("POST", "PUT", "DELETE")], [405] * 3)
        self.assertEqual([self.ask(path=path)[0] for path in ("/", "/metrics/", "/../stop")], [404] * 3)
        self.finish(job, 2)

    def test_that_stall_babble_or_flood_cost_little_and_keep_nobody_out(self) -> None:
        job = self.walk()
        launcher = Path(f"/proc/{job.process.pid}")

        def use() -> tuple[int, int]:
            return len(os.listdir(launcher / "fd")), int(re.findall(r"RssAnon:\s*(\d+)", (launcher / "status").read_text())[0])

        def babble(seed: int) -> None:
            draw = random.Random(seed)
            start = draw.choice([b"", b"GET /", b"GET /metrics HTTP/1.1\r\nX: ", b"GET /metrics HTTP/1.1\r\nHost: x\r\n\r\n" * 50,
                                 b"POST /metrics HTTP/1.1\r\nHost: x\r\nContent-Length: 99999999999\r\n\r\n"])
            with contextlib.suppress(ConnectionError), self.connect() as client:
                client.sendall(start + draw.choice([b"", draw.randbytes(3000), b"a" * 100_000, b"a: b\r\n" * 10_000]))

        descriptors, kibibytes = use()
        for _ in range(300):
            with contextlib.suppress(ConnectionError):
                self.enterContext(self.connect()).sendall(b"GET /metrics HTTP/1.1\r\nX: " + b"a" * 4000)
        self.assertEqual(self.ask()[0], 200)
        self.assertLess(use()[0], descriptors + 70)
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(babble, range(3000)))
        step = self.await_metrics(job, restarts_total=0)["step"]
        if not re.search("lib[at]san", (launcher / "maps").read_text()):  # which keep what is freed
            self.assertLess(use()[1], kibibytes + 8192)
        until(lambda: self.scrape()["step"] > step, job.__str__)
        self.finish(job, 2)
        self.assertEqual(job.err, "")


if __name__ == "__main__":
    unittest.main()
