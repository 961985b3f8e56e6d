"""Each incarnation reads its own copy of the same input, or the job fails. Status 0 means that the output was delivered."""
import os
import re
import socket
import struct
import subprocess
import unittest

from endings_test import RESTARTS, InputTest
from launching import HALYARD, MEMBER, Started, until

NEEDS_INPUT = "rank 0 needs the job's standard input"


class SameInput(InputTest):
    def test_a_process_that_an_earlier_incarnation_has_left_cannot_read_it_away(self) -> None:
        (self.folder / "model").write_text("the model\n")
        (self.folder / "await").write_text('until [ -e $1 ]; do sleep 0.05; done')
        script = """
            if ! mkdir $HALYARD_RANK 2>/dev/null; then touch again; sh await eaten; cat
            elif [ $HALYARD_RANK = 1 ]; then sh await left; while kill -0 $(cat left) 2>/dev/null; do sleep 0.05; done; exit 1
            else echo $$ >pid; setsid -f sh -c 'mv pid left; sh await again; cat >/dev/null; touch eaten'; sh await left
            fi"""
        job = self.run_job(2, "sh", "-c", script, options=RESTARTS,
                           streams={"stdin": self.enterContext(open(self.folder / "model")), "cwd": self.folder})
        self.expect(job, 0)
        self.assertEqual(job.out, "the model\n")

    def test_a_named_pipes_second_writer_reaches_every_incarnation_or_none(self) -> None:
        os.mkfifo(self.folder / "in")
        given = self.enterContext(open(os.open(self.folder / "in", os.O_RDONLY | os.O_NONBLOCK)))
        (self.folder / "in").write_text("head\n")
        script = "[ -e once ] || { sleep 0.5; echo body >in; }; echo $(cat); ! mkdir once 2>/dev/null"
        job = self.run_job(1, "sh", "-c", script, options=RESTARTS, streams={"stdin": given, "cwd": self.folder})
        self.expect(job, 0)
        self.assertEqual(*job.out.splitlines())

    def test_a_connection_that_is_reset_has_not_ended(self) -> None:
        server = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        for before in "", "read line;":
            given, sender = self.enterContext(socket.create_connection(server.getsockname())), server.accept()[0]
            sender.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            sender.send(b"half\n")
            job = self.run_job(1, "sh", "-c", f"{before} echo ready; sleep 0.5; cat", options=RESTARTS, streams={"stdin": given})
            job.wait_for("ready")
            sender.close()
            self.expect(job, 1, NEEDS_INPUT)

    def test_a_device_fails_only_a_restart_that_reads_it(self) -> None:
        for reader, status in ("head -c 4 >/dev/null", 1), ("true", 0):
            job = self.run_job(1, "sh", "-c", f"{reader}; ! mkdir {self.folder / str(status)} 2>/dev/null", options=RESTARTS,
                               streams={"stdin": self.enterContext(open("/dev/urandom"))})
            self.expect(job, status, NEEDS_INPUT if status else None)


class KeptInput(InputTest):
    def start_with_file(self, hosts: int, size: int, reader: str = "wc -c") -> list[Started]:
        file = self.enterContext(open(self.folder / "input", "w+b"))
        file.truncate(size)
        self.command = hosts, hosts, *self.job(reader)[2:]
        return self.stepping([self.host(index, *self.command, options=RESTARTS, streams=None if index else {"stdin": file})
                              for index in range(hosts)])

    def is_read_again(self, launchers: list[Started], size: int) -> None:
        until(lambda: any("read " in each.out or each.exited for each in launchers), "rank 0 to read")
        self.stop_file.touch()
        self.expect(launchers, 0)
        self.assertEqual(set(re.findall(r"read (\d+)", "".join(each.out for each in launchers))), {str(size)})

    def test_a_lost_file_fails_a_rank_that_only_asks_for_its_size(self) -> None:
        launchers = self.start_with_file(3, 1100 << 20, "stat -Lc %s /dev/stdin")
        launchers.pop(0).crash()
        self.stop_file.touch()
        self.expect(launchers, 1, NEEDS_INPUT)

    def test_it_outlives_a_run_of_adjacent_hosts_from_the_first_step(self) -> None:
        launchers = self.start_with_file(10, 24 << 20)
        for launcher in launchers[:3]:
            launcher.process.kill()
        self.is_read_again(launchers[3:], 24 << 20)

    def test_hosts_that_all_leave_together_hand_it_over(self) -> None:
        launchers = self.start_with_file(3, 100 << 20)
        spares = [self.waiting_spare(*self.command, options=RESTARTS) for _ in range(3)]
        for launcher in launchers:
            launcher.process.terminate()
        self.expect(launchers, 143)
        self.is_read_again(spares, 100 << 20)


class Delivery(InputTest):
    def test_tasks_whose_output_was_lost_run_again_in_the_next_job(self) -> None:
        options = ["--tasks", 4, "--ranks-per-task", 1, "--checkpoint-dir", self.folder / "survey"]
        self.expect(self.run_job(2, "echo", "result", options=options, streams={"stdout": self.full_file()}), 1)
        self.expect(job := self.run_job(2, "echo", "result", options=options), 0)
        self.assertEqual(job.out.count("result"), 4, job)

    def test_a_launcher_that_leaves_does_not_wait_for_ever_for_its_reader(self) -> None:
        job = 3, 3, "sh", "-c", f"seq 50000; {self.job('true')[-1]}"
        options = [*RESTARTS, "--notice", "5s"]
        stalled = self.host(2, *job, options=options, streams={"stdout": subprocess.PIPE})
        self.addCleanup(stalled.process.stdout.close)
        self.stepping([self.host(index, *job, options=options) for index in range(2)])
        stalled.process.terminate()
        self.assertEqual(stalled.wait(30), 143)

    def test_lines_that_the_event_log_loses_draw_one_warning(self) -> None:
        (self.folder / "events").touch()
        os.truncate(self.folder / "events", 1 << 40)
        job = self.start(["prlimit", f"--fsize={1 << 40}", HALYARD, "run", "-n", 1, "--event-log", self.folder / "events", "--", *self.job()[2:]])
        job.wait_for("the event log has lost some lines")
        self.stop_file.touch()
        self.expect(job, 0)
        self.assertEqual(len(job.err.splitlines()), 1, job)

    def test_so_do_its_last_ones(self) -> None:
        events = self.folder / "events"
        grow = f"until grep -q placement {events}; do sleep 0.01; done; truncate -s {1 << 40} {events}"
        job = self.run_job(1, "sh", "-c", grow, options=["--event-log", events], before=["prlimit", f"--fsize={1 << 40}"])
        self.expect(job, 0, "the event log has lost some lines")

    def test_a_slow_reader_of_the_event_log_gets_every_line(self) -> None:
        os.mkfifo(self.folder / "events")
        pipe = self.enterContext(open(os.open(self.folder / "events", os.O_RDWR | os.O_NONBLOCK), "r+b", buffering=0))
        while pipe.write(b"\n" * 4096):
            continue
        job = self.run_job(1, MEMBER, "steps", self.stop_file, options=["--event-log", self.folder / "events"])
        job.wait_for("is stepping")
        text = pipe.read()
        self.stop_file.touch()
        self.expect(job, 0)
        self.assertRegex((text + pipe.read()).decode().strip(), r"(?s)^\S+ launched .* joined 0 0\n.* ended 0$")


if __name__ == "__main__":
    unittest.main()
