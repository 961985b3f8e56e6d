import contextlib
import os
import re
import resource
import select
import signal
import socket
import struct
import subprocess
import threading
import time
import unittest

from launching import HALYARD, MEMBER, LaunchTest, until

WRAPPER = ["sh", "-c", '"$@"; exit', "wrapper"]  # through which a launcher cannot see that a rank is stopped


class Relay:
    """Stands between a launcher and the rendezvous, records what passes, and can break its connections."""

    def __init__(self, test):
        self._target = ("127.0.0.1", test.port)
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.address = "%s:%d" % self._listener.getsockname()
        self.sent = []  # by the launcher, on each connection
        self.received = b""
        self.break_on = lambda answer: False
        self.change = lambda answer: answer
        self._closing = False
        thread = threading.Thread(target=self._run)
        thread.start()
        test.addCleanup(thread.join)
        test.addCleanup(setattr, self, "_closing", True)

    def _run(self):
        with self._listener:
            while not self._closing:
                if select.select([self._listener], [], [], 0.05)[0]:
                    try:
                        with self._listener.accept()[0] as caller, socket.create_connection(self._target) as hub:
                            self._carry(caller, hub)
                    except OSError:
                        pass  # the launcher will call again

    def _carry(self, caller, hub):
        self.sent.append(b"")
        self.hub = hub
        while not self._closing:
            for source in select.select([caller, hub], [], [], 0.05)[0]:
                data = source.recv(1 << 16)
                if not data or (source is hub and self.break_on(data)):
                    return
                if source is caller:
                    self.sent[-1] += data
                else:
                    self.received += data
                    data = self.change(data)
                (hub if source is caller else caller).sendall(data)


class Meeting(LaunchTest):
    def test_ranks_lie_in_blocks_that_need_not_be_even(self):
        launchers = self.hosts(3, 8, "sh", "-c", f"{MEMBER} && {MEMBER}")
        self.expect(launchers, 0)
        for host, block in enumerate([(0, 1, 2), (3, 4, 5), (6, 7)]):
            self.assertCountEqual(launchers[host].out.splitlines(),
                                  [f"rank {rank} of 8 on host {host}, incarnation 0" for rank in block] * 2)

    def test_the_rendezvous_may_be_a_name_and_host_0_may_come_last(self):
        launchers = []
        for index in 2, 1, 0:
            launchers.append(self.host(index, 3, 3, MEMBER, rendezvous=f"localhost:{self.port}"))
            time.sleep(0.8)  # so that those before have been refused several times
        self.expect(launchers, 0)

    def test_ranks_listen_where_the_other_hosts_can_reach_them(self):
        if subprocess.run(["unshare", "-rn", "true"], capture_output=True).returncode != 0:
            self.skipTest("cannot make a network namespace")
        # "127.1" stands for a machine's own name, which resolves to loopback on that machine alone.
        run = f"{HALYARD} run -n 2 --hosts 2"
        show = "printenv HALYARD_INTERFACES"
        job = self.start(["unshare", "-rn", "sh", "-c", f"""
            ip link set lo up; ip address add 10.1.1.1/32 dev lo
            {run} --host-index 0 --rendezvous 127.1:7000 -- {show} &
            HALYARD_INTERFACES=lo {run} --host-index 1 --rendezvous 10.1.1.1:7000 -- {show}
            wait"""], SECRET=self.secret)
        self.expect(job, 0)
        self.assertCountEqual(job.out.split(), ["10.1.1.1", "lo"], job)

    def test_more_hosts_than_the_soft_limit_on_descriptors(self):
        self.expect(self.hosts(40, 50, "true", before=["prlimit", "--nofile=24:"]), 0)

    def test_one_entry_of_a_list_is_enough(self):
        taken = self.enterContext(socket.create_server(("127.0.0.1", 0)))  # and never answers
        entries = f"127.0.0.1:{taken.getsockname()[1]},127.0.0.1:{self.port},127.0.0.1:{self.reserve_port()}"
        self.expect(self.hosts(3, 4, MEMBER, rendezvous=entries), 0)

    def test_nobody_waits_at_the_end_for_a_launcher_that_reached_only_one_entry(self):
        first = self.host(0, 2, 2, "sleep", 1, rendezvous=f"127.0.0.1:{self.port},127.0.0.1:{self.reserve_port()}")
        self.expect(self.host(1, 2, 2, "sleep", 1), 0)
        ended = time.monotonic()
        self.expect(first, 0)
        self.assertLess(time.monotonic() - ended, 15)  # the second hub would wait 20 s for host 1

    def test_jobs_can_follow_each_other_on_one_port(self):
        def many_jobs(index):
            for _ in range(5):
                statuses.append(self.host(index, 3, 3, MEMBER, options=["--restarts", 1]).wait())
        statuses = []
        threads = [threading.Thread(target=many_jobs, args=[index]) for index in range(3)]
        for action in threading.Thread.start, threading.Thread.join:
            for thread in threads:
                action(thread)
        self.assertEqual(statuses, [0] * 15)

    def test_hosts_that_never_turn_up_are_named(self):
        launchers = [self.host(index, 5, 5, MEMBER, STARTUP_TIMEOUT="5s") for index in (0, 2, 3)]
        self.expect(launchers, 1, "hosts 1 and 4 did not turn up")

    def test_a_rendezvous_that_does_not_answer_is_named(self):
        self.expect(self.host(1, 2, 2, MEMBER, STARTUP_TIMEOUT="500ms"), 1, f"answers at 127.0.0.1:{self.port}")

    def test_launchers_that_do_not_fit_are_refused_and_do_no_harm(self):
        first = self.host(0, 2, 2, MEMBER)
        self.listening()
        self.expect(self.host(1, 2, 3, MEMBER), 1, "host 0 was started with -n 2 --hosts 2, and this one with -n 3")
        self.expect(self.host(1, 2, 2, MEMBER, "hello"), 1, "host 0 and host 1 were started with different commands")
        self.expect(self.host(0, 2, 2, MEMBER), 1, "also started with --host-index 0")
        self.expect(self.host(1, 2, 2, MEMBER, SECRET="another long enough secret"), 1, "does not have this host's HALYARD_SECRET")
        self.expect([self.host(1, 2, 2, MEMBER), first], 0)

    def test_a_host_with_another_failure_timeout_is_refused_by_name(self):
        first = self.host(0, 2, 2, MEMBER)
        self.listening()
        self.expect(self.host(1, 2, 2, MEMBER, FAILURE_TIMEOUT="10s"), 1,
                    "host 1 has HALYARD_FAILURE_TIMEOUT=10s, and host 0 has 2s")
        self.expect([first, self.host(1, 2, 2, MEMBER, FAILURE_TIMEOUT="2000ms")], 0)

    def test_so_is_a_rank_whose_wrapper_sets_another(self):
        script = f"[ $HALYARD_RANK = 3 ] && export HALYARD_FAILURE_TIMEOUT=off; exec {MEMBER}"
        launchers = self.hosts(2, 4, "sh", "-c", script)
        self.expect(launchers, 9)
        self.assertIn("rank 3 on host 1 has HALYARD_FAILURE_TIMEOUT=off", launchers[0].err)

    def test_hosts_may_run_different_commands_if_all_say_so(self):
        self.expect([self.host(index, 2, 2, "echo", index, options=["--mixed"]) for index in range(2)], 0)

    def bench(self, index, *options):
        return self.start([HALYARD, "bench", "halo", "-n", 2, "--hosts", 2, "--host-index", index, *options,
                           "--rendezvous", f"127.0.0.1:{self.port}"], SECRET=self.secret)

    def test_benchmarks_with_different_options_do_not_meet(self):
        self.bench(0, "--steps", 10)
        self.listening()
        self.expect(self.bench(1, "--steps", 11), 1, "different commands")

    def test_benchmarks_may_differ_in_their_restarts(self):
        self.expect([self.bench(index, "--steps", 10, "--restarts", index) for index in range(2)], 0)

    def test_a_connection_that_breaks_at_each_answer_is_made_again(self):
        relay = Relay(self)
        broken = set()

        def once_for_each_kind(answer):
            kinds = set()
            while len(relay.sent[-1]) > 64 and len(answer) > 4:  # past the handshake
                length, kind = struct.unpack_from("<IB", answer)
                kinds.add(kind)
                answer = answer[4 + length + 16:]  # past its proof
            fresh = kinds - broken
            broken.update(sorted(fresh)[:1])
            return bool(fresh)
        relay.break_on = once_for_each_kind
        first = self.host(0, 2, 4, MEMBER)
        self.listening()
        self.expect([first, self.host(1, 2, 4, MEMBER, rendezvous=relay.address)], 0)
        self.assertGreaterEqual(len(relay.sent), 4)

    def test_strangers_cannot_stop_a_job_and_the_secret_is_not_on_the_wire(self):
        relay = Relay(self)
        self.expect([self.host(0, 2, 2, MEMBER), self.host(1, 2, 2, MEMBER, rendezvous=relay.address)], 0)
        recording = max(relay.sent, key=len)
        self.assertNotIn(self.secret.encode(), recording + relay.received)

        first = self.host(0, 2, 2, MEMBER, "steps", self.stop_file, before=["prlimit", "--nofile=512"])
        self.listening()
        limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))

        def harass():
            for count in range(min(2000, limit // 3)):
                stranger = self.enterContext(socket.create_connection(("127.0.0.1", self.port)))
                stranger.sendall({0: recording, 1: recording[:64], 2: os.urandom(500)}.get(count % 10, b""))
        harass()
        second = self.host(1, 2, 2, MEMBER, "steps", self.stop_file)
        harass()
        second.wait_for("is stepping")
        self.stop_file.touch()
        self.expect([first, second], 0)

    def test_a_call_that_is_passed_on_from_another_hubs_address_is_refused(self):
        relay = Relay(self)
        self.expect(self.hosts(2, 2, MEMBER, rendezvous=f"{relay.address},127.0.0.1:{self.port}"), 0)
        self.assertEqual(relay.received, b"")

    def test_a_message_that_is_changed_on_its_way_is_not_believed(self):
        relay = Relay(self)
        refusal = b"\3\1" + struct.pack("<I", 6) + b"forged"  # a final one

        def forge_once(answer):
            if len(relay.sent[-1]) <= 64:  # in the handshake
                return answer
            relay.change = lambda answer: answer
            return struct.pack("<I", len(refusal)) + refusal + bytes(16) + answer
        relay.change = forge_once
        first = self.host(0, 2, 2, MEMBER)
        self.listening()
        self.expect([first, self.host(1, 2, 2, MEMBER, rendezvous=relay.address)], 0)
        self.assertGreaterEqual(len(relay.sent), 2)

    def test_a_launcher_of_another_version_is_named_as_the_reason_for_waiting(self, version=2):
        first = self.host(0, 2, 2, MEMBER, STARTUP_TIMEOUT="3s")
        self.listening()

        def call_as_the_old_version():
            with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", self.port)) as old:
                old.sendall(struct.pack("<4sBB", b"HLYD", version, 3).ljust(64, b"\0"))
            return first.exited
        until(call_as_the_old_version, "the launcher to give up")
        self.assertIn("its version of Halyard differs", first.err)

    def test_so_is_one_whose_messages_for_the_input_and_for_leaving_were_shorter(self):
        self.test_a_launcher_of_another_version_is_named_as_the_reason_for_waiting(version=3)

    def test_a_stranger_learns_nothing_that_depends_on_the_secret(self):
        self.host(0, 2, 2, MEMBER)
        self.listening()
        for version in 1, 2, 3, 4:
            hello = struct.pack("<4sBB", b"HLYD", version, 3).ljust(32, b"\0") + os.urandom(32)
            with socket.create_connection(("127.0.0.1", self.port)) as stranger, contextlib.suppress(ConnectionError):
                stranger.sendall(hello)
                self.assertFalse(any(stranger.recv(1000)))


class Failing(LaunchTest):
    def running(self, hosts, ranks, *arguments, **keywords):
        launchers = self.hosts(hosts, ranks, MEMBER, *arguments, **keywords)
        for launcher in launchers:
            launcher.wait_for("is stepping", ranks // hosts)
        return launchers

    def test_every_host_names_the_first_failure(self):
        launchers = self.running(3, 6, "stubborn", GRACE="1s")
        launchers[1].signal_rank(3, signal.SIGKILL)
        self.expect(launchers, 137, "rank 3 was killed by SIGKILL")

    def test_a_rank_alone_on_its_host_is_known_to_have_exited_without_any_silence(self):
        launchers = self.running(3, 3, "fragile", FAILURE_TIMEOUT="off", GRACE="1000s")
        launchers[2].signal_rank(2, signal.SIGKILL)
        for launcher in launchers[:2]:
            launcher.wait_for(r"rank 2 \(incarnation 0\) exited")

    def test_a_program_that_is_not_halyards_fails_everywhere_too(self):
        script = "[ $HALYARD_RANK = 2 ] && exit 6; exec sleep 1000"
        self.expect(self.hosts(3, 3, "sh", "-c", script, GRACE="0"), 6, "rank 2 exited with status 6")

    def test_a_late_failure_reaches_hosts_that_have_finished(self):
        self.expect(self.hosts(2, 2, "sh", "-c", f"{MEMBER}; sleep 0.$HALYARD_RANK; exit $HALYARD_RANK"), 1, "rank 1")

    def test_a_rank_that_exits_before_it_joins_fails_the_start_up_everywhere(self):
        launchers = self.hosts(2, 2, "sh", "-c", f"[ $HALYARD_RANK = 1 ] || exec {MEMBER}")
        self.expect(launchers, 1, "rank 1 exited while others waited for it")

    def test_a_host_lost_before_the_ranks_join_is_named(self):
        for lost in 0, 2:
            launchers = self.hosts(3, 3, "sh", "-c", "echo ready; exec sleep 1000", GRACE="0")
            for launcher in launchers:
                launcher.wait_for("ready")
            launchers.pop(lost).process.kill()
            self.expect(launchers, 1, f"lost host.* {lost}")

    def test_the_job_ends_without_host_0(self):
        first, *rest = self.running(3, 3, "stubborn", GRACE="0")
        first.signal_all(signal.SIGSTOP)
        self.expect(rest, 1, "rank 0 went silent")

    def test_a_paused_rank_is_ended_though_no_rank_on_its_host_hears_the_verdict(self):
        launchers = self.hosts(3, 3, *WRAPPER, MEMBER, "stubborn", GRACE="0")
        launchers[2].wait_for("is stepping")
        launchers[2].signal_rank(2, signal.SIGSTOP)
        self.expect(launchers, 1, "rank 2 went silent")

    def test_a_paused_rank_is_ended_though_no_news_reaches_its_launcher(self):
        first, second = self.running(2, 2, "stubborn", GRACE="0")
        second.signal_rank(1, signal.SIGSTOP)
        first.process.kill()
        self.expect(second, 1, "rank 1 was paused for too long")

    def test_every_host_has_the_status_though_the_verdict_outruns_it(self):
        first, second = self.running(2, 4, "fragile")
        second.process.send_signal(signal.SIGSTOP)
        second.signal_rank(3, signal.SIGKILL)
        until(lambda: not first.pids_of(0) and not first.pids_of(1), "the first host's ranks to exit")
        time.sleep(0.1)  # how late the status is; nothing shows that the first host has begun to wait for it
        second.process.send_signal(signal.SIGCONT)
        self.expect([first, second], 137, "rank 3 was killed by SIGKILL")

    def test_short_pauses_do_not_add_up(self):
        launchers = self.running(2, 2, "steps", self.stop_file)
        for _ in range(5):
            for blow, time_after in (signal.SIGSTOP, 0.6), (signal.SIGCONT, 0.2):
                launchers[1].signal_rank(1, blow)
                time.sleep(time_after)
        self.stop_file.touch()
        self.expect(launchers, 0)

    def test_abort_reaches_every_host(self):
        self.expect(self.hosts(3, 3, MEMBER, "abort", 42, options=["--restarts", 1]), 42, "rank 2 aborted")

    def abort_while_the_hub_is_stopped(self):
        launchers = self.running(3, 3, "quit", self.stop_file, options=["--restarts", 1])
        launchers[0].process.send_signal(signal.SIGSTOP)
        self.stop_file.touch()
        launchers[2].wait_for("is aborting")
        return launchers

    def test_nobody_is_replaced_while_an_abort_is_on_its_way(self):
        launchers = self.abort_while_the_hub_is_stopped()
        time.sleep(0.2)  # how long the abort is held up, in which nobody may be replaced
        launchers[0].process.send_signal(signal.SIGCONT)
        self.expect(launchers, 42, "rank 2 aborted")
        took = re.search(r"the abort took (\S+) s", launchers[2].out)
        if took and float(took[1]) < 0.5:  # or else this machine is so busy that the call has given up
            for launcher in launchers:
                self.assertNotIn("replacing it", launcher.err)

    def test_an_abort_does_not_wait_long_for_a_launcher_that_is_stopped(self):
        launchers = self.abort_while_the_hub_is_stopped()
        self.expect(launchers[2], 42, "rank 2 aborted")
        self.assertIn("the abort took", launchers[2].out)

    def test_ctrl_c_on_one_host_ends_them_all(self):
        launchers = self.running(3, 3, "stubborn", GRACE="1000s", options=["--restarts", 1])
        launchers[1].process.send_signal(signal.SIGINT)
        self.expect(launchers, 130, "host 1 was ended by SIGINT")


class Replacing(LaunchTest):
    def member(self, index, restarts=6, **settings):
        options = ["--restarts", restarts, "--max-guests", 0]
        return self.host(index, 4, 8, MEMBER, "steps", self.stop_file, options=options, GRACE="0", **settings)

    def running(self, **settings):
        self.launchers = [self.member(index, **settings) for index in range(4)]
        self.rounds = [0] * 4
        self.steps_again()

    def steps_again(self):
        for index, launcher in enumerate(self.launchers):
            self.rounds[index] += 1
            launcher.wait_for("is stepping", 2 * self.rounds[index])

    def replace(self, index, blow):
        old = self.launchers[index]
        old.signal_all(blow)
        self.launchers[index] = self.member(index, restarts=index % 2)  # a replacement needs none of its own
        self.rounds[index] = 0
        self.steps_again()
        self.assertNotIn("incarnation 0", self.launchers[index].out)
        return old

    def finishes(self):
        self.stop_file.touch()
        self.expect(self.launchers, 0)

    def test_every_host_can_be_replaced_in_turn(self):
        self.running()
        for index in range(4):
            self.replace(index, signal.SIGKILL)
        self.finishes()

    def test_every_rank_of_every_host_can_exit_at_once(self):
        self.running()
        for _ in range(2):
            ranks = [pid for rank in range(8) for pid in self.launchers[rank // 2].pids_of(rank)]
            for blow in (signal.SIGSTOP, signal.SIGKILL):  # so that none lives to admit another's replacement
                for pid in ranks:
                    os.kill(pid, blow)
            self.steps_again()
        self.finishes()

    def test_every_rank_of_every_host_can_exit_while_admitting_the_first_replacements(self):
        self.running()
        for pid in [pid for rank in (2, 4, 1, 0, 6, 3, 7, 5) for pid in self.launchers[rank // 2].pids_of(rank)]:
            os.kill(pid, signal.SIGKILL)
            time.sleep(0.003)
        self.steps_again()
        self.finishes()

    def test_a_host_that_wakes_brings_its_ranks_back(self):
        self.running()
        self.launchers[0].signal_all(signal.SIGSTOP)
        self.launchers[1].wait_for("peer failed")
        self.launchers[0].signal_all(signal.SIGCONT)
        self.steps_again()
        self.finishes()

    def test_a_host_that_wakes_after_it_was_replaced_becomes_a_spare(self):
        self.running()
        old = self.replace(2, signal.SIGSTOP)
        old.signal_all(signal.SIGCONT)
        old.wait_for("no longer host 2, and stands by as a spare")
        self.finishes()
        self.expect(old, 0)
        self.assertEqual(old.out.count("incarnation"), 2)

    def test_a_paused_rank_that_is_alone_on_its_host_is_replaced(self):
        self.launchers = self.hosts(3, 3, *WRAPPER, MEMBER, "steps", self.stop_file, options=["--restarts", 1])
        self.launchers[1].wait_for("is stepping")
        self.launchers[1].signal_rank(1, signal.SIGSTOP)
        self.launchers[1].wait_for("is stepping", 2)
        self.finishes()

    def test_ranks_that_exit_with_0_are_replaced_only_if_a_rank_on_another_host_waits(self):
        launchers = self.hosts(3, 3, MEMBER, "no-finalize", options=["--restarts", 1])
        self.expect(launchers, 0)
        self.assertEqual([launcher.out.count("incarnation") for launcher in launchers], [1] * 3)
        self.launchers = self.hosts(3, 3, MEMBER, "desert-once", self.stop_file, options=["--restarts", 1])
        self.launchers[2].wait_for("is stepping")
        self.finishes()

    def test_a_second_launcher_cannot_evict_a_healthy_host(self):
        self.running()
        self.expect(self.member(1, STARTUP_TIMEOUT="3s"), 1, "is not waiting for a new host 1")
        self.finishes()
        self.assertEqual([launcher.err for launcher in self.launchers], [""] * 4)

    def run_out_of_restarts_in_one_group(self, hosts):
        """Rank 1 is killed twice, and there is one restart. Ranks 4 to 7 are another group, and step on."""
        each = 8 // hosts
        launchers = self.hosts(hosts, 8, MEMBER, "groups", self.stop_file, options=["--restarts", 1], GRACE="0")
        for launcher in launchers:
            launcher.wait_for("is stepping", each)
        home = launchers[1 // each]
        home.signal_rank(1, signal.SIGKILL)
        home.wait_for("rank 1 is stepping", 2)
        home.signal_rank(1, signal.SIGKILL)
        for rank in 0, 2, 3:
            launchers[rank // each].wait_for(f"rank {rank}: .*no replacement came")
        self.stop_file.touch()
        self.expect(launchers, 1, f"lost rank 1, of host {1 // each}: rank 1 was killed by SIGKILL, and no restarts are left")
        for rank in range(4, 8):
            self.assertIn(f"rank {rank} has finished", launchers[rank // each].out)

    def test_a_group_that_runs_out_of_restarts_does_not_end_one_on_another_host(self):
        self.run_out_of_restarts_in_one_group(hosts=2)

    def test_a_host_whose_only_rank_runs_out_of_restarts_does_not_end_another_group(self):
        self.run_out_of_restarts_in_one_group(hosts=8)

    def test_a_rank_that_has_used_up_its_restarts_leaves_another_group_on_its_host_theirs(self):
        job = self.run_job(8, MEMBER, "groups", self.stop_file, options=["--restarts", 1], GRACE="0")
        job.wait_for("is stepping", 8)
        job.signal_rank(1, signal.SIGKILL)
        job.wait_for("rank 1 is stepping", 2)
        job.signal_rank(1, signal.SIGKILL)
        job.wait_for("the ranks that do not need it carry on")
        for rank, recoveries in (5, 1), (6, 2):
            job.signal_rank(rank, signal.SIGKILL)
            job.wait_for(f"rank {rank} is stepping", 1 + recoveries)
        self.stop_file.touch()
        self.expect(job, 1, "lost rank 1, of host 0: rank 1 was killed by SIGKILL, and no restarts are left")
        self.assertEqual(job.out.count("has finished"), 4, job)

    def lose_a_rank_on_a_host_with_no_subgroup(self, replacement):
        """Host 0's ranks are a group. Rank 5, of host 1, is killed, and its replacements run that shell command."""
        broken = self.folder / "broken"
        keywords = {"options": ["--restarts", 1, "--mixed"], "STARTUP_TIMEOUT": "8s", "GRACE": "0"}
        grouped = self.host(0, 2, 8, MEMBER, "groups", self.stop_file, **keywords)
        other = self.host(1, 2, 8, "sh", "-c", f"[ -e {broken} ] && {replacement}; exec {MEMBER} steps {self.stop_file}",
                          **keywords)
        grouped.wait_for("is stepping", 4)
        other.wait_for("incarnation 0", 4)
        broken.touch()
        other.signal_rank(5, signal.SIGKILL)
        other.wait_for("the ranks that do not need it carry on")
        self.stop_file.touch()
        self.expect([grouped, other], 1, "lost rank 5, of host 1")
        self.assertEqual(grouped.out.count("has finished"), 4, grouped)

    def test_a_hung_replacement_on_a_host_with_no_subgroup_does_not_end_a_group_elsewhere(self):
        self.lose_a_rank_on_a_host_with_no_subgroup("exec sleep 600")

    def test_a_host_with_no_subgroup_that_runs_out_of_restarts_does_not_end_a_group_elsewhere(self):
        self.lose_a_rank_on_a_host_with_no_subgroup(f"exec {MEMBER} crash-replacement")

    def test_replacements_that_keep_failing_before_init_do_not_end_a_group_elsewhere(self):
        self.lose_a_rank_on_a_host_with_no_subgroup("exit 7")

    def test_a_job_of_one_group_that_loses_a_host_for_good_ends_though_its_ranks_are_busy(self):
        launchers = self.hosts(3, 3, MEMBER, "stubborn", options=["--restarts", 1, "--max-guests", 0],
                               STARTUP_TIMEOUT="8s", GRACE="0")
        for launcher in launchers:
            launcher.wait_for("is stepping")
        launchers.pop().process.kill()
        self.expect(launchers, 1, "rank 2 failed, and no replacement joined within 8s")

    def test_the_job_gives_up_on_a_replacement_that_never_comes(self):
        self.running(STARTUP_TIMEOUT="8s")
        self.launchers.pop(0).process.kill()
        self.expect(self.launchers, 1, "rank [01] failed, and no replacement joined within 8s")


if __name__ == "__main__":
    unittest.main()
