"""halyard why, top and trace, on real jobs that are stuck in known ways."""
import json
import os
import pty
import random
import re
import select
import signal
import socket
import subprocess
import termios
import time
import unittest

from launch.launching import HALYARD, HANG_SECONDS, PROGRAMS, LaunchTest, until

SUBJECT = str(PROGRAMS / "inspect_subject")
NEIGHBOURS_OF_17 = [8, 11, 14, 15, 16, 26]


def tool(*arguments, **environment):
    return subprocess.run([HALYARD, *map(str, arguments)], capture_output=True, text=True, timeout=HANG_SECONDS,
                          env=os.environ | environment)


def signal_rank(job, rank, number):
    (pid,) = job.pids_of(rank)
    os.kill(pid, number)


class InspectTest(LaunchTest):
    def subject(self, ranks, *arguments, **settings):
        job = self.run_job(ranks, SUBJECT, *arguments, **{"FAILURE_TIMEOUT": "off"} | settings)
        job.wait_for("ready", ranks)
        return job

    def ask(self, job, *arguments):
        done = tool(*arguments, "--pid", job.process.pid)
        self.assertEqual(done.returncode, 0, f"{done.stderr}{job}")
        return done.stdout

    def why(self, job, *headlines):
        """Waits for the job to settle into having just these findings, and returns the whole answer."""
        answer = {}

        def settled():
            answer.update(json.loads(self.ask(job, "why", "--json")))
            said = [finding["text"] for finding in answer["findings"]]
            return len(said) == len(headlines) and all(map(re.fullmatch, headlines, said))
        until(settled, lambda: f"{headlines}, and not {answer}")
        return answer

    def wait_of(self, answer, rank):
        (wait,) = [wait for wait in answer["waits"] if wait["rank"] == rank]
        return wait


STOPPED = r"has been stopped for [\d.]+ m?s"
IDLE = r"is running, but has not communicated for [\d.]+ s"
WHOLE_CUBE = "6 ranks wait on it and 12 on them, with 8 more behind"


class Why(InspectTest):
    def test_follows_a_halo_exchange_to_a_stopped_rank(self):
        job = self.subject(27, "halo_slow", 3)
        signal_rank(job, 17, signal.SIGSTOP)
        answer = self.why(job, f"rank 17 {STOPPED}; {WHOLE_CUBE}")
        self.assertEqual(answer["findings"][0]["rings"][0], NEIGHBOURS_OF_17)
        self.assertIn(f"rank 17 is process {job.pids_of(17)[0]} on ", self.ask(job, "why"))
        signal_rank(job, 17, signal.SIGCONT)
        until(lambda: "no rank is stuck" in self.ask(job, "why", "--stuck-after", "60s"), "the job to run on")

    def test_names_only_the_neighbour_whose_strip_is_missing(self):
        job = self.subject(27, "halo_hang", 17, PATHS="tcp")
        wait = self.wait_of(self.why(job, f"rank 17 {IDLE}; {WHOLE_CUBE}"), 16)
        self.assertEqual((wait["halo"], wait["step"]), (1, 21))
        self.assertRegex(self.ask(job, "why"), r"rank 16 has waited [\d.]+ m?s in step 21 of halo object 1 for its "
                                               r"neighbour, rank 17, which last started step 20\n")
        self.assertEqual((wait["in"], wait["on"], wait["holds"], wait["value"]), ("halo", [17], 65, 66))

    def test_counts_everyone_in_a_barrier_as_waiting_on_the_rank_that_is_not(self):
        for late in 0, 19:
            with self.subTest(late=late):
                self.why(self.subject(20, "barrier", late), f"rank {late} {IDLE}; 19 ranks wait on it")

    def test_names_the_peer_that_holds_up_a_quiet_a_window_or_a_get(self):
        for scenario in "quiet", "window", "reply":
            with self.subTest(scenario):
                job = self.subject(4, scenario, 2, PATHS="tcp")
                signal_rank(job, 2, signal.SIGSTOP)
                self.why(job, f"rank 2 {STOPPED}")
                signal_rank(job, 0, signal.SIGUSR1)
                self.assertEqual(self.wait_of(self.why(job, f"rank 2 {STOPPED}; 1 rank waits on it"), 0)["in"], scenario)

    def test_blames_the_network_when_both_ends_are_running(self):
        job = self.subject(2, "round_trips", PATHS="tcp", IMPAIR="delay=300ms")
        self.why(job, r"rank 0 waits on the network: rank \d \(host 0\) has had no answer from rank \d \(host 0\) for .*")

    def test_picks_the_writer_that_is_behind_from_many_that_are_running(self):
        answer = self.why(self.subject(12, "counter", 7), f"rank 7 {IDLE}; 1 rank probably waits on it")
        wait = self.wait_of(answer, 0)
        self.assertEqual((wait["word"], wait["holds"], wait["compare"], wait["value"]), ("heap+0x0", 219, ">=", 220))

    def test_believes_a_wait_that_names_its_rank(self):
        self.why(self.subject(12, "named", 5), f"rank 5 {IDLE}; 1 rank waits on it")

    def test_finds_the_late_pe_though_no_word_has_a_history(self):
        for scenario, activity in ("shmem_waiting", "wait"), ("shmem_polling", "poll"):
            with self.subTest(scenario):
                job = self.subject(6, scenario, 2)
                answer = self.why(job, f"rank 2 {IDLE}; 5 ranks probably wait on it")
                wait = self.wait_of(answer, 4)
                self.assertEqual((wait["in"], wait["basis"], wait["value"]), (activity, "elimination", -1))

    def test_spells_out_a_deadlock(self):
        self.why(self.subject(5, "deadlock"),
                 "probably a deadlock: rank 0 waits on rank 2, which waits on rank 1, which waits on rank 0; 2 ranks .*")

    def test_a_circle_of_waits_with_timeouts_is_no_certain_deadlock(self):
        self.why(self.subject(2, "timed_circle"), r"probably a deadlock: rank \d waits on .*")

    def test_exits_with_3_on_a_deadlock_that_is_no_guess(self):
        job = self.subject(8, "halo_deadlock", 5)
        until(lambda: tool("why", "--pid", job.process.pid).returncode == 3, lambda: f"a deadlock: {job}")
        self.assertRegex(tool("why", "--pid", job.process.pid).stdout, r"^deadlock: rank \d waits on")

    def test_says_when_the_only_possible_writers_are_finalizing(self):
        answer = self.why(self.subject(3, "finalize", 1),
                          "rank 1 waits for a word with no known writer, and every rank is waiting; 2 ranks wait on it")
        self.assertEqual(self.wait_of(answer, 2)["in"], "finalize")

    def test_lists_the_jobs_when_there_are_several_and_knows_one_by_its_secret(self):
        mine = self.subject(2, "barrier", 1, SECRET=self.secret)
        self.subject(3, "barrier", 1)
        name = json.loads(self.ask(mine, "why", "--json"))["job"]
        refusal = tool("why")
        self.assertEqual(refusal.returncode, 1)
        self.assertRegex(refusal.stderr, rf"choose one:(\n.*)*--job {name} +inspect_subject, 2 ranks")
        self.assertEqual(json.loads(tool("why", "--json", "--job", name).stdout)["size"], 2)
        self.assertEqual(json.loads(tool("why", "--json", HALYARD_SECRET=self.secret).stdout)["job"], name)
        self.assertIn("there is no such job", tool("why", "--job", "nonsense").stderr)

    def test_sees_a_job_that_mpirun_started(self):
        job = self.start(["mpirun.mpich", "-n", 3, SUBJECT, "barrier", 1], FAILURE_TIMEOUT="off")
        job.wait_for("ready", 3)
        self.why(job, f"rank 1 {IDLE}; 2 ranks wait on it")


class ManyHosts(InspectTest):
    def cube(self, *arguments, **settings):
        hosts = self.hosts(3, 27, SUBJECT, *arguments, **{"FAILURE_TIMEOUT": "off"} | settings)
        for host in hosts:
            host.wait_for("ready", 9)
        return hosts

    def test_every_host_gives_the_same_answer(self):
        hosts = self.cube("halo_slow", 3)
        signal_rank(hosts[1], 17, signal.SIGSTOP)
        for host in hosts:
            self.why(host, f"rank 17 {STOPPED}; {WHOLE_CUBE}")

    def test_a_host_that_answers_a_turn_late_makes_no_deadlock(self):
        hosts = self.hosts(2, 2, SUBJECT, "turns", FAILURE_TIMEOUT="off")
        hosts[0].wait_for("waiting")
        time.sleep(0.6)
        hosts[1].process.send_signal(signal.SIGSTOP)
        why = self.start([HALYARD, "why", "--timeout", "30s", "--pid", hosts[0].process.pid])
        time.sleep(1.1)
        hosts[1].process.send_signal(signal.SIGCONT)
        self.assertEqual((why.wait(), "deadlock" in str(why)), (0, False), why)

    def test_a_silent_host_is_reported_and_the_rest_are_still_seen(self):
        hosts = self.cube("halo_slow", 3)
        hosts[0].signal_all(signal.SIGSTOP)  # which serves the rendezvous, too
        answer = self.why(hosts[2], "ranks 0-8 cannot be seen from here; 18 ranks wait on them")
        self.assertEqual(answer["unseen_hosts"], [{"host": 0, "address": "127.0.0.1", "trouble": "did not answer in time"}])
        states = [rank["state"] for rank in json.loads(self.ask(hosts[1], "top", "--json", "--sort", "rank"))["ranks"]]
        self.assertEqual(states[:9], ["unseen"] * 9)

    def test_strangers_learn_nothing_and_keep_nobody_out(self):
        hosts = self.cube("halo_hang", 17)
        with open(f"/proc/{hosts[1].pids_of(17)[0]}/environ") as environment:
            port = int(re.search(r"HALYARD_STATUS_PORT=(\d+)", environment.read())[1])
        hello = b"HLYD\6\4\0\0".ljust(48, b"\0")
        with socket.create_connection(("127.0.0.1", port), HANG_SECONDS) as impostor, impostor.makefile("rb") as answer:
            impostor.sendall(hello + bytes(16))
            self.assertEqual(answer.read(), bytes(32))  # a refusal, and nothing that depends on the secret
        for _ in range(100):
            self.enterContext(socket.create_connection(("127.0.0.1", port), HANG_SECONDS)).sendall(hello[:20])
        self.why(hosts[0], f"rank 17 {IDLE}; {WHOLE_CUBE}")

    def test_no_port_is_taken_that_a_rank_needs(self):
        ports = random.sample(range(10000, 30000, 2), 2)  # below those that the kernel hands to other tests
        # One is for the rank, and one for the launchers' own connections.
        hosts = [self.host(index, 2, 2, SUBJECT, "named", 1, PORTS=f"{port}-{port + 1}") for index, port in enumerate(ports)]
        for host in hosts:
            host.wait_for("ready")
        self.assertIn("host 1 (127.0.0.1) has no launcher to ask", self.ask(hosts[0], "why"))

    def test_a_range_with_no_port_for_the_launcher_is_refused(self):
        host = self.host(0, 2, 2, SUBJECT, "named", 1, PORTS="10000")
        self.assertEqual(host.wait(), 1, host)
        self.assertIn("HALYARD_PORTS needs 2 ports", str(host))

    def test_a_verdict_on_another_host_is_shown(self):
        hosts = self.hosts(3, 3, SUBJECT, "named", 1, FAILURE_TIMEOUT="10s", GRACE="1000s")
        for host in hosts:
            host.wait_for("ready")
        hosts[2].close()
        until(lambda: "the job was told that rank 2" in self.ask(hosts[1], "why"), "the verdict")

    def test_a_host_that_has_been_replaced_is_found_at_its_new_port(self):
        def start(index):
            return self.host(index, 3, 3, SUBJECT, "named", 1, options=["--restarts", 2, "--max-guests", 0], FAILURE_TIMEOUT="10s")
        hosts = [start(index) for index in range(3)]
        for host in hosts:
            host.wait_for("ready")
        self.ask(hosts[1], "why")
        hosts[2].close()
        start(2).wait_for(r"\bready")
        until(lambda: [rank.get("incarnation") for rank in json.loads(
            self.ask(hosts[1], "top", "--json", "--sort", "rank", "--interval", "10ms"))["ranks"]] == [1, 1, 1], "the restart")


class UnderFaults(InspectTest):
    def test_the_tools_keep_answering_while_ranks_die_and_pause_under_load_and_do_the_job_no_harm(self):
        meeting = ["--hosts", 2, "--rendezvous", f"127.0.0.1:{self.port}", "--restarts", 10]
        hosts = [self.start([HALYARD, "bench", "halo", "-n", 8, "--steps", 10**9, *meeting, "--host-index", index],
                            SECRET=self.secret, FAILURE_TIMEOUT="20s") for index in range(2)]
        until(lambda: tool("why", "--pid", hosts[0].process.pid).returncode == 0, "the job to start")

        def all_are_busy(incarnations):
            self.ask(hosts[0], "why", "--all")
            self.ask(hosts[0], "trace", self.folder / "trace.json")
            json.loads((self.folder / "trace.json").read_text())
            ranks = json.loads(self.ask(hosts[0], "top", "--json", "--sort", "rank", "--interval", "100ms"))["ranks"]
            busy = [rank["incarnation"] for rank in ranks if rank.get("bytes_out_per_s", 0) > 10**6]
            return busy == incarnations

        incarnations = [0] * 8
        for victim in 5, 2, 5:
            until(lambda: all_are_busy(incarnations), lambda: f"{incarnations}: {hosts[0]}{hosts[1]}")
            signal_rank(hosts[victim // 4], victim, signal.SIGSTOP)
            self.why(hosts[0], f"rank {victim} {STOPPED}; 3 ranks wait on it and 3 on them, with 1 more behind")
            signal_rank(hosts[victim // 4], victim, signal.SIGKILL)
            incarnations = [incarnations[0] + 1] * 8
        until(lambda: all_are_busy(incarnations), lambda: f"{incarnations}: {hosts[0]}{hosts[1]}")
        self.assertEqual([host.err.count("restarting every rank") for host in hosts], [3, 2])


class Top(InspectTest):
    def sample(self, job):
        return json.loads(self.ask(job, "top", "--json", "--interval", "500ms"))["ranks"]

    def test_puts_the_slow_rank_first_and_a_stopped_one_before_that(self):
        job = self.subject(8, "halo_slow", 5, PATHS="tcp")
        until(lambda: self.sample(job)[0]["rank"] == 5, "rank 5 to come first")
        slow = self.sample(job)[0]
        self.assertAlmostEqual(slow["bytes_out_per_s"], 1024 * slow["writes_per_s"], delta=0.2 * slow["bytes_out_per_s"] + 1)
        self.assertGreaterEqual(slow["counters"]["fragments_sent"], 6 * 20)
        self.assertGreaterEqual(slow["paths"], 3)

        signal_rank(job, 6, signal.SIGSTOP)
        self.why(job, f"rank 6 {STOPPED}; 3 ranks wait on it and 3 on them, with 1 more behind")
        stopped, *rest = self.sample(job)
        self.assertEqual((stopped["rank"], stopped["state"], stopped["writes_per_s"]), (6, "stopped", 0))
        self.assertGreaterEqual(stopped["counters"]["fragments_sent"], 6 * 20)
        until(lambda: all(rank["waiting"] > 0.99 for rank in self.sample(job)[1:]), "the rest to do nothing but wait")

    def test_a_sample_says_when_and_where_it_was_taken(self):
        job, before = self.subject(2, "barrier", 1), time.time()
        sample = json.loads(self.ask(job, "top", "--json", "--interval", "10ms"))
        self.assertTrue(before <= sample["time_unix"] <= time.time(), sample)
        here = socket.gethostname()
        self.assertEqual((sample["host"], sample["hostname"], sample["ranks"][0]["hostname"]), (0, here, here[:63]))

    def test_shows_the_ratio_and_the_cost_of_compression_only_while_there_is_some(self):
        def bench(data, mode):
            job = self.start([HALYARD, "bench", "halo", "-n", 2, "--data", data, "--bytes", "16K", "--rate", 100,
                              "--seconds", 1000], PATHS="tcp", COMPRESS=mode, FAILURE_TIMEOUT="off")
            job.wait_for("Halo exchange")
            return job

        job = bench("wave", "on")
        until(lambda: all((rank["compression_ratio"] or 0) > 1.2 and rank["compression_cpu"] > 0
                          for rank in self.sample(job)), "strips to be compressed")
        until(lambda: re.search(r"compression: [\d.]+ to 1, saving .*% of a core on each of 2 ranks", self.ask(job, "top")),
              "the line on compression")
        self.assertNotIn("compression", self.ask(bench("wave", "off"), "top"))

    def test_takes_the_screen_and_gives_it_back(self):
        job = self.subject(27, "halo_hang", 17)
        for ending in "q", "signal", "job":
            with self.subTest(ending):
                master, slave = self.terminal(15, 80)
                before = termios.tcgetattr(slave)
                top = self.start(["env", "TERM=xterm", HALYARD, "top", "--pid", job.process.pid], {"stdin": slave, "stdout": slave})
                self.read_until(master, rb"1-\d of 27")
                os.write(master, b"n    ")
                self.read_until(master, rb"-27 of 27")
                {"q": lambda: os.write(master, b"q"), "signal": top.process.terminate, "job": job.close}[ending]()
                self.read_until(master, rb"\033\[\?1049l")
                self.assertEqual(top.wait(), 0)
                self.assertEqual(termios.tcgetattr(slave), before)

    def test_eighty_columns_show_the_whole_finding_and_whom_each_rank_waits_on(self):
        job = self.subject(27, "halo_hang", 17)
        master, slave = self.terminal(40, 80)
        self.start(["env", "TERM=xterm", HALYARD, "top", "--pid", job.process.pid], {"stdin": slave, "stdout": slave})
        self.read_until(master, rb"(?s)behind.*halo [\d.]+ m?s on 17")

    def terminal(self, *size):
        master, slave = pty.openpty()
        self.addCleanup(lambda: list(map(os.close, (master, slave))))
        termios.tcsetwinsize(slave, size)
        return master, slave

    def read_until(self, terminal, pattern):
        shown = bytearray()

        def found():
            while select.select([terminal], [], [], 0)[0]:
                shown.extend(os.read(terminal, 65536))
            return re.search(pattern, shown)
        until(found, lambda: f"{pattern} in {shown[-2000:]}")


class Tracing(InspectTest):
    def events_of(self, file, rank):
        return [event for event in json.loads(file.read_text())["traceEvents"] if event["pid"] == rank + 1]

    def steps_in(self, events):
        return [event["args"]["step"] for event in events if event["name"] == "halo start"]

    def test_a_trace_on_request_has_the_operations_in_order_and_the_present_wait(self):
        job = self.subject(8, "halo_hang", 1)
        self.why(job, f"rank 1 {IDLE}; 3 ranks wait on it and 3 on them, with 1 more behind")
        file = self.folder / "now.json"
        self.assertIn("of 8 ranks", self.ask(job, "trace", file))
        events = self.events_of(file, 0)
        self.assertEqual(self.steps_in(events), list(range(21)))
        strips = [event["args"]["rank"] for event in events if event["args"].get("bytes") == 1024]
        self.assertEqual(strips, [1, 1, 2, 2, 4, 4] * 21)
        (present,) = [event for event in events if event["args"].get("unfinished")]
        self.assertEqual(present["name"], "halo")
        self.assertGreater(present["dur"], 100_000)
        self.assertIn("cannot write", tool("trace", self.folder / "no" / "such", "--pid", job.process.pid).stderr)

    def test_a_trace_on_failure_includes_the_rank_that_crashed(self):
        hosts = self.hosts(2, 8, SUBJECT, "halo_crash", 5, TRACE=str(self.folder / "crash.json"))
        self.expect(hosts, 128 + signal.SIGKILL, "rank 5 was killed")
        self.assertEqual(sorted(os.listdir(self.folder)), ["crash.host0.json", "crash.host1.json"])
        self.assertIn("crash.host1.json", hosts[1].err)
        crashed = self.events_of(self.folder / "crash.host1.json", 5)
        self.assertEqual(self.steps_in(crashed), list(range(20)))
        self.assertEqual(crashed[0]["args"]["name"], "rank 5 (host 1, exited)")

    def test_no_file_is_written_unless_one_was_asked_for_and_the_job_failed(self):
        inside = ["env", "-C", self.folder, f"TMPDIR={self.folder}"]
        self.expect(self.run_job(8, SUBJECT, "halo_crash", 5, before=inside), 128 + signal.SIGKILL)
        self.expect(self.start([*inside, HALYARD, "bench", "halo", "-n", 2, "--steps", 5], TRACE="trace.json"), 0)
        self.assertEqual(os.listdir(self.folder), [])


if __name__ == "__main__":
    unittest.main()
