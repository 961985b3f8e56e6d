import re
import signal
import time
import unittest

from harness import send_signal
from launching import MEMBER, LaunchTest, until

WRAPPER = ["sh", "-c", '"$@"; exit', "wrapper"]  # through which a launcher cannot see that a rank is stopped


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
                self.assertNotIn("restarting", launcher.err)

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
            for blow in (signal.SIGSTOP, signal.SIGKILL):  # so that none lives to report another's failure
                send_signal(ranks, blow)
            self.steps_again()
        self.finishes()

    def test_every_rank_of_every_host_can_exit_while_the_restart_begins(self):
        self.running()
        for pid in [pid for rank in (2, 4, 1, 0, 6, 3, 7, 5) for pid in self.launchers[rank // 2].pids_of(rank)]:
            send_signal([pid], signal.SIGKILL)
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

    def test_with_no_restarts_a_group_that_has_lost_nobody_finishes(self):
        for hosts in 2, 8:
            each = 8 // hosts
            launchers = self.hosts(hosts, 8, MEMBER, "groups", self.stop_file, GRACE="1000s")
            for launcher in launchers:
                launcher.wait_for("is stepping", each)
            launchers[1 // each].signal_rank(1, signal.SIGKILL)
            launchers[-1].wait_for("the other ranks have")
            self.stop_file.touch()
            self.expect(launchers, 137, "rank 1 was killed by SIGKILL")
            for rank in range(4, 8):
                self.assertIn(f"rank {rank} has finished", launchers[rank // each].out)
            self.stop_file.unlink()

    def test_the_hosts_share_the_restarts(self):
        self.running(restarts=1)
        self.launchers[0].signal_rank(1, signal.SIGKILL)
        self.steps_again()
        self.launchers[2].signal_rank(5, signal.SIGKILL)
        self.expect(self.launchers, 137, "rank 5 was killed by SIGKILL.*, and no restarts are left")

    def restart_with(self, command):
        """Rank 5, of host 1, is killed, and from then on that host's ranks run the shell command."""
        broken = self.folder / "broken"
        keywords = {"options": ["--restarts", 1, "--mixed"], "STARTUP_TIMEOUT": "8s", "GRACE": "0"}
        launchers = [self.host(0, 2, 8, MEMBER, "groups", self.stop_file, **keywords),
                     self.host(1, 2, 8, "sh", "-c", f"[ -e {broken} ] && {command}; exec {MEMBER} steps {self.stop_file}", **keywords)]
        launchers[0].wait_for("is stepping", 4)
        launchers[1].wait_for("incarnation 0", 4)
        broken.touch()
        launchers[1].signal_rank(5, signal.SIGKILL)
        return launchers

    def test_a_restart_that_hangs_before_init_ends_the_job(self):
        launchers = self.restart_with("exec sleep 600")
        self.expect(launchers, 9, "no restarts are left")
        self.assertIn("did not call halyard_init", launchers[0].err)

    def test_so_does_one_that_fails_there(self):
        self.expect(self.restart_with("exit 7"), 7, "exited with status 7.*, and no restarts are left")

    def test_a_job_that_loses_a_host_for_good_ends_though_its_ranks_are_busy(self):
        launchers = self.hosts(3, 3, MEMBER, "stubborn", options=["--restarts", 1, "--max-guests", 0],
                               STARTUP_TIMEOUT="8s", GRACE="0")
        for launcher in launchers:
            launcher.wait_for("is stepping")
        launchers.pop().process.kill()
        self.expect(launchers, 1, "lost host 2, and no host had room")

    def test_the_job_gives_up_on_a_replacement_that_never_comes(self):
        self.running(STARTUP_TIMEOUT="8s")
        self.launchers.pop(0).process.kill()
        self.expect(self.launchers, 1, "lost host 0, and no host had room")


if __name__ == "__main__":
    unittest.main()
