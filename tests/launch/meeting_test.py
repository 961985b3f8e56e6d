"""How the launchers of a job find each other."""
import contextlib
import os
import resource
import select
import signal
import socket
import struct
import subprocess
import threading
import time
import unittest

from endings_test import RESTARTS, EndingsTest
from launching import HALYARD, MEMBER, LaunchTest, until

BEGIN = 4  # the roster, among the kinds of message


def kinds_in(records: bytes) -> list[int]:
    """Of a hub's messages. They can be read only with HALYARD_ENCRYPT=off."""
    kinds = []
    while len(records) > 12:
        length, kind = struct.unpack_from("<I8xB", records)
        kinds.append(kind)
        records = records[8 + length + 16:]
    return kinds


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

    def test_so_are_a_host_and_a_rank_that_differ_in_encryption(self):
        for own, other in ("on", "off"), ("off", "on"):
            first = self.host(0, 2, 2, MEMBER, ENCRYPT=own)
            self.listening()
            self.expect(self.host(1, 2, 2, MEMBER, ENCRYPT=other), 1, f"host 1 has HALYARD_ENCRYPT={other}, and host 0 has {own}")
            self.expect([first, self.host(1, 2, 2, MEMBER, ENCRYPT=own)], 0)
        launchers = self.hosts(2, 4, "sh", "-c", f"[ $HALYARD_RANK = 3 ] && export HALYARD_ENCRYPT=off; exec {MEMBER}")
        self.expect(launchers, 9)
        self.assertIn("rank 3 on host 1 has HALYARD_ENCRYPT=off", launchers[0].err)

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
            fresh = set(kinds_in(answer)) - broken if len(relay.sent[-1]) > 64 else set()  # past the handshake
            broken.update(sorted(fresh)[:1])
            return bool(fresh)
        relay.break_on = once_for_each_kind
        first = self.host(0, 2, 4, MEMBER, ENCRYPT="off")
        self.listening()
        self.expect([first, self.host(1, 2, 4, MEMBER, rendezvous=relay.address, ENCRYPT="off")], 0)
        self.assertGreaterEqual(len(relay.sent), 5)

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

    def test_and_one_that_sealed_nothing(self):
        self.test_a_launcher_of_another_version_is_named_as_the_reason_for_waiting(version=4)

    def test_a_stranger_learns_nothing_that_depends_on_the_secret(self):
        self.host(0, 2, 2, MEMBER)
        self.listening()
        for version in 1, 2, 3, 4, 5, 6:
            hello = struct.pack("<4sBB", b"HLYD", version, 3).ljust(32, b"\0") + os.urandom(32)
            with socket.create_connection(("127.0.0.1", self.port)) as stranger, contextlib.suppress(ConnectionError):
                stranger.sendall(hello)
                self.assertFalse(any(stranger.recv(1000)))


class FirstMomentTest(EndingsTest):
    """One host is kept from hearing that the job has begun."""

    def begin_without(self, unaware, hub):
        job = 3, 3, MEMBER, "resilient", self.stop_file
        keywords = {"options": RESTARTS, "GRACE": "0", "STARTUP_TIMEOUT": "1000s", "ENCRYPT": "off"}
        relay, kinds = Relay(self), []

        def hold_back(answer):
            if len(relay.sent[-1]) > 100:  # past the handshake
                kinds.extend(kinds_in(answer))
            return b"" if BEGIN in kinds else answer
        relay.change = hold_back
        self.relay = relay
        self.launchers = {hub: self.host(hub, *job, **keywords)}
        self.listening()
        for index in {0, 1, 2} - {hub}:
            self.launchers[index] = self.host(index, *job, rendezvous=relay.address if index == unaware else None, **keywords)
        self.spare_launcher = self.waiting_spare(*job, **keywords)
        until(lambda: BEGIN in kinds, "the job to begin")

    def finishes_without(self, lost):
        launchers = [self.spare_launcher, *(launcher for index, launcher in self.launchers.items() if index != lost)]
        self.stepping(launchers)
        self.stop_file.touch()
        self.expect(launchers, 0)


class FirstMoment(FirstMomentTest):
    def test_a_spare_takes_a_host_that_is_lost_just_as_the_hub_begins_the_job(self):
        self.begin_without(2, hub=0)
        self.launchers[2].crash()
        self.finishes_without(2)

    def test_and_one_that_falls_silent_then_though_it_is_host_0(self):
        self.begin_without(0, hub=1)
        self.launchers[0].signal_all(signal.SIGSTOP)
        self.finishes_without(0)

    def test_and_the_hubs_own_host_if_there_is_another_hub_which_never_heard_from_it(self):
        """On one machine, another launcher takes the address."""
        self.begin_without(2, hub=0)
        self.launchers[0].crash()
        self.relay.change = lambda answer: answer
        self.finishes_without(0)


class OnlyRendezvous(FirstMomentTest):
    def test_a_spare_takes_its_host_too(self):
        self.begin_without(2, hub=0)
        self.launchers[0].signal_all(signal.SIGSTOP)  # it keeps the address, as a machine of its own would
        self.relay.change = lambda answer: answer
        until(lambda: self.launchers[1].exited or "is stepping" in self.spare_launcher.out, "a takeover, or the job's end")
        self.assertFalse(self.launchers[1].exited, "the job has ended with a spare free")
        self.finishes_without(0)


class Relayed(EndingsTest):
    def test_a_length_that_nobody_has_proved_makes_the_hub_hang_up_and_not_wait_for_the_rest(self):
        job, keywords = (3, 3, MEMBER), {"STARTUP_TIMEOUT": "1000s"}
        launchers = [self.host(0, *job, **keywords)]
        self.listening()
        relay, taken = Relay(self), []

        def flood_once(answer):
            if len(relay.sent[-1]) > 100:  # past the handshake
                relay.change = lambda answer: answer
                relay.hub.sendall(struct.pack("<I", 200 << 20))
                while len(taken) < 100:
                    taken.append(relay.hub.sendall(bytes(1 << 20)))
            return answer
        relay.change = flood_once
        launchers.append(self.host(1, *job, rendezvous=relay.address, **keywords))
        until(lambda: len(taken) == 100 or (len(relay.sent) > 1 and relay.change is not flood_once), "the flood to end")
        self.assertLess(len(taken), 100, "the hub has taken 100 MiB")
        self.expect([*launchers, self.host(2, *job, **keywords)], 0)


if __name__ == "__main__":
    unittest.main()
