"""For a move, every loop saves and stands still, so that no step is computed twice."""
import signal
import time
import unittest

from faults_test import LONGEST, Test, Workload

# A move that had to wait for its deadline would outlast the test.
PATIENT = {"HALYARD_STARTUP_TIMEOUT": "1000s", "HALYARD_MOVE_SLOW_HOSTS": "off"}


class MoveTest(Test):
    def move(self, ranks: range = range(6), after: float = 0, **arguments: object) -> tuple[Workload, int]:
        """Gives one of three hosts notice. Returns the step at which those ranks stood, and from which they go on."""
        job = self.start(6, 3, restarts=1, environment=PATIENT, options=["--notice", "1000s"], stop=self.stop, **arguments)
        job.until(lambda: all(job.restores(rank) for rank in range(6)), "the loops")
        time.sleep(after)
        job.launchers[1].process.send_signal(signal.SIGTERM)
        self.assertEqual(job.launchers[1].wait(LONGEST), 128 + signal.SIGTERM, job)
        job.events("interrupted")  # which reads that launcher's last lines
        del job.launchers[1]
        job.until(lambda: all(len(job.restores(rank)) == 2 for rank in ranks), "a restore")
        stood = {int(step) for rank, step in job.events("interrupted") if rank in ranks}
        self.assertEqual({job.restores(rank)[1] for rank in ranks}, {(step, "memory") for step in stood}, f"steps were repeated{job}")
        self.finish(job)
        return job, stood.pop()


class Standing(MoveTest):
    def test_a_loop_whose_next_save_is_far_off(self) -> None:
        self.move(every=10**9, step_us=1000)

    def test_every_object_that_the_loop_steps_saves_in_the_same_round(self) -> None:
        job, step = self.move(every=10**9, step_us=1000, others=2)
        self.assertEqual({int(rest.split()[2]) for _, rest in job.events("other")}, {0, step})

    def test_so_they_do_if_the_others_learn_of_the_move_first_just_before_their_first_step(self) -> None:
        """Each object asks every 250 ms from its restore. So the notice falls after the loop has asked, and before they do."""
        job, step = self.move(after=0.27, every=10**9, step_us=1000, others=2, before_others_us=150_000, after_others_us=290_000)
        self.assertEqual({int(rest.split()[2]) for _, rest in job.events("other")}, {0, step})

    def test_a_loop_that_saves_by_hand_beside_an_object_that_is_saved_once(self) -> None:
        job, _ = self.move(workload="checkpoint_moves_workload", by_hand=1, table=1)
        self.assertEqual(sorted(origin for _, origin in job.events("table")), ["memory"] * 6 + ["start"] * 6)

    def test_such_a_loop_at_its_first_save(self) -> None:
        self.move(workload="checkpoint_moves_workload", by_hand=1, table=1, first_step_ms=3000)

    def test_the_move_waits_for_that_objects_save(self) -> None:
        job, _ = self.move(workload="checkpoint_moves_workload", by_hand=1, table=1, table_bytes=32 << 20, first_step_ms=3000)
        self.assertEqual(sorted(origin for _, origin in job.events("table")), ["memory"] * 6 + ["start"] * 6)

    def test_a_group_that_is_finalizing_is_not_waited_for(self) -> None:
        self.move(range(4), workload="checkpoint_moves_workload", shape="000011", finish=self.folder)


class SlowGroup(MoveTest):
    def move_with_steps_of(self, milliseconds: int, listener: int = 0) -> None:
        self.move(range(4, 6), after=1.1 * milliseconds / 1000, workload="checkpoint_moves_workload", shape="000011", slow=self.folder,
                  slow_ms=milliseconds, listener=listener)

    def test_long_steps(self) -> None:
        self.move_with_steps_of(14_000)

    def test_long_steps_beside_a_thread_that_waits(self) -> None:
        self.move_with_steps_of(14_000, listener=1)

    def test_short_steps(self) -> None:
        self.move_with_steps_of(500)

    def test_one_that_waits_for_ranks_that_stand_still_does_not_hold_the_move_up(self) -> None:
        job = self.start(6, 3, restarts=1, environment=PATIENT, options=["--notice", "1000s"], stop=self.stop,
                         workload="checkpoint_moves_workload", shape="000011", coupled=1, by_hand=1, every=lambda host: 10**9 if host == 2 else 10)
        job.until(lambda: job.newest_saved() > 0, "a save")
        job.launchers[1].process.send_signal(signal.SIGTERM)
        self.assertEqual(job.launchers.pop(1).wait(LONGEST), 128 + signal.SIGTERM, job)
        self.finish(job)


class SecondObjectByHand(MoveTest):
    def test_at_every_other_step(self) -> None:
        self.move(after=0.5, workload="checkpoint_moves_workload", table=1, table_every=2)

    def test_at_every_step(self) -> None:
        self.move(after=0.5, workload="checkpoint_moves_workload", table=1, table_every=1)

    def test_just_before_the_move(self) -> None:
        """The notice comes during step 2, so the move's save falls on step 3."""
        job, step = self.move(after=3.2, workload="checkpoint_moves_workload", table=1, table_every=2, stepped=1, shape="111111",
                              slow=self.folder, slow_ms=1500)
        self.assertEqual({int(rest) for _, rest in job.events("stepped")}, {0, step})

    def test_before_the_loops_own_call(self) -> None:
        self.move(after=0.5, workload="checkpoint_moves_workload", table=1, table_every=1, table_first=1)


class NoticeEndsTheJob(Test):
    def test_a_group_that_stands_still_is_told_though_it_has_lost_nobody(self) -> None:
        for hosts in 1, 3:
            with self.subTest(hosts=hosts):
                def start() -> Workload:
                    environment = PATIENT | {"HALYARD_GRACE": "20s", "DISK": str(self.folder / str(hosts))}
                    job = self.start(6, hosts, environment=environment, options=["--notice", "1000s"], stop=self.stop,
                                     workload="checkpoint_moves_workload", shape="000011", every=10**9)
                    job.until(lambda: all(job.restores(rank) for rank in range(6)), "the loops")
                    return job

                job = start()
                job.launchers[hosts - 1].process.send_signal(signal.SIGTERM)
                self.assertEqual({each.wait(LONGEST) for each in job.launchers.values()}, {128 + signal.SIGTERM}, job)
                stood = dict(job.events("interrupted"))
                self.assertEqual(set(stood), set(range(6)), f"some rank got no error{job}")
                job = start()
                self.assertEqual({rank: str(job.restores(rank)[0][0]) for rank in range(6)}, stood, job)
                self.finish(job)


class EndedLoop(MoveTest):
    """The first test shows an open bug, and the second is its control."""

    def expect_group_1_to_keep_its_steps(self, **arguments: object) -> None:
        job, _ = self.move(range(4), after=0.5, workload="checkpoint_moves_workload", shape="000011", **arguments)
        self.assertGreater(job.restores(4)[1][0], 0, f"steps were repeated{job}")

    def test_after_its_loop(self) -> None:
        self.expect_group_1_to_keep_its_steps(finish=self.folder)

    def test_in_its_loop(self) -> None:
        self.expect_group_1_to_keep_its_steps()


if __name__ == "__main__":
    unittest.main()
