"""What must not be taken for a job of its own, and what must not keep a job from beginning."""
import signal
import struct
import sys
import unittest

from endings_test import RESTARTS, EndingsTest
from launching import HALYARD, MEMBER, until
from many_hosts_test import Relay

BEGIN = 4  # among the kinds of message


class FirstMomentTest(EndingsTest):
    """One host is kept from hearing that the job has begun, so the launchers cannot finish exchanging their addresses."""

    def begin_without(self, unaware, hub):
        job = 3, 3, MEMBER, "resilient", self.stop_file
        keywords = {"options": RESTARTS, "GRACE": "0", "STARTUP_TIMEOUT": "1000s"}
        relay, kinds = Relay(self), []

        def hold_back(answer):
            rest = answer
            while len(relay.sent[-1]) > 100 and len(rest) > 4 and BEGIN not in kinds:  # past the handshake
                length, kind = struct.unpack_from("<IB", rest)
                kinds.append(kind)
                rest = rest[4 + length + 16:]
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
    """A known bug."""

    def test_a_spare_takes_its_host_too(self):
        self.begin_without(2, hub=0)
        self.launchers[0].signal_all(signal.SIGSTOP)  # it keeps the address, as a machine of its own would
        self.relay.change = lambda answer: answer
        until(lambda: self.launchers[1].exited or "is stepping" in self.spare_launcher.out, "a takeover, or the job's end")
        self.assertFalse(self.launchers[1].exited, "the job has ended with a spare free")


class SecondJob(EndingsTest):
    def lose_host_2(self):
        self.job = 3, 3, MEMBER, "steps", self.stop_file
        launchers = self.stepping(self.hosts(*self.job, options=RESTARTS))
        launchers.pop().crash()
        return [*launchers, *self.stepping([self.spare(*self.job, options=RESTARTS)])]

    def come_late(self, *indices):
        launchers = [self.host(index, *self.job, options=RESTARTS) for index in indices]
        for launcher in launchers:
            launcher.wait_for("waits as a spare")
        self.stop_file.touch()
        return launchers

    def test_no_launcher_of_it_shares_the_firsts_success_though_one_has_a_lost_hosts_index(self):
        first = self.lose_host_2()
        self.expect(self.come_late(2, 1, 0), 1, "nothing was run")
        self.expect(first, 0)

    def test_the_lost_host_itself_does_even_beside_a_stray_launcher(self):
        first = self.lose_host_2()
        returned, stray = self.come_late(2, 1)
        self.expect([*first, returned], 0)
        self.expect(stray, 1, "nothing was run")


class OnSparesTest(EndingsTest):
    """The job runs on spares alone, and a launcher is started again for every index."""

    def setUp(self):
        super().setUp()
        self.job = 2, 2, MEMBER, "steps", self.stop_file
        first, self.spares = self.stepping(self.hosts(*self.job, options=RESTARTS)), []
        for host in 1, 0:
            self.spares.append(self.waiting_spare(*self.job, options=RESTARTS))
            self.drain(host)
            self.expect(first[host], 0)
            self.stepping(self.spares)

    def come_late(self, *indices):
        launchers = [self.host(index, *self.job, options=RESTARTS) for index in indices]
        for launcher in launchers:
            launcher.wait_for("waits as a spare")
        return launchers


class FirstHostsReturn(OnSparesTest):
    """A known bug. They do just what the second job of the next test does, so only one of the two can pass."""

    def test_they_get_the_jobs_status(self):
        returned = self.come_late(0, 1)
        self.stop_file.touch()
        self.assertEqual([launcher.wait() for launcher in returned], [0, 0], "they did not get the job's status")


class EveryHostLost(OnSparesTest):
    def test_a_second_jobs_launchers_do_not_share_the_firsts_success(self):
        second = self.come_late(0, 1)
        self.stop_file.touch()
        self.expect(second, 1, "nothing was run")
        self.expect(self.spares, 0)

    def test_one_host_that_comes_back_does(self):
        returned = self.come_late(0)
        self.stop_file.touch()
        self.expect([*returned, *self.spares], 0)

    def test_so_does_one_of_a_full_set_that_has_been_needed(self):
        returned = self.come_late(0, 1)
        self.drain(1)
        self.expect(self.spares.pop(0), 0)
        self.stepping(returned[1:])
        self.stop_file.touch()
        self.expect([returned[1], *self.spares], 0)
        self.expect(returned[0], 1, "nothing was run")


class ClearedEnvironment(EndingsTest):
    def test_a_rank_does_not_start_alone(self):
        job = self.run_job(2, "env", "-i", MEMBER)
        self.expect(job, 9)
        self.assertIn("its environment was cleared", job.err)
        self.assertEqual(job.out, "")

    def test_one_that_has_inside_a_wrapper_fails_the_job(self):
        for options in [], RESTARTS:
            self.expect(self.run_job(2, "sh", "-c", f"env -i {MEMBER}; true", options=options), 1, "ran as a job of one")

    def test_a_ranks_helper_may(self):
        job = self.run_job(2, "sh", "-c", f"env -i {MEMBER} && {MEMBER} && env -i {MEMBER}; exit")
        self.expect(job, 0)
        self.assertEqual(job.out.count("rank 0 of 1"), 4, job)

    def test_so_may_the_only_rank_and_ranks_that_have_had_just_the_launchers_variables_removed(self):
        self.expect(self.run_job(1, "env", "-i", MEMBER), 0)
        removed = [f"-u{name}" for name in ("HALYARD_LAUNCHER_FD", "HALYARD_RANK", "PMI_FD", "PMI_SIZE")]
        self.expect(self.run_job(2, "env", *removed, MEMBER), 0)


class ClosedDescriptors(EndingsTest):
    """The wrapper passes on neither its environment nor its descriptors."""

    def wrapped(self, *more):
        return sys.executable, "-c", ";".join(["from subprocess import run", f"run(['{MEMBER}'], env={{}}, check=True)", *more])

    def test_ranks_that_have_run_alone_fail_the_job(self):
        for options in [], RESTARTS:
            self.expect(self.run_job(2, *self.wrapped(), options=options), 1, "ran as a job of one")

    def test_however_deep_they_are_and_on_every_host(self):
        self.expect(self.hosts(2, 2, "sh", "-c", '"$@"; true', "sh", *self.wrapped()), 1, "ran as a job of one")

    def test_a_ranks_helper_does_not_and_nor_does_the_only_rank(self):
        self.expect(self.run_job(2, *self.wrapped(f"run(['{MEMBER}'], close_fds=False, check=True)")), 0)
        self.expect(self.run_job(1, *self.wrapped()), 0)

    def test_only_the_nearest_launcher_counts(self):
        self.expect(self.run_job(2, HALYARD, "run", "-n", 1, "--", *self.wrapped()), 0)


class NoSignOfTheLauncher(EndingsTest):
    """A known bug."""

    def test_the_processes_of_a_launcher_that_sets_nothing_do_not_run_alone(self):
        job = self.start(["sh", "-c", f"{MEMBER} & {MEMBER} && wait $!"])
        self.assertNotEqual(job.wait(), 0, "each rank ran alone")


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
