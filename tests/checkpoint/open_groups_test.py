"""Open bugs by which one group's crash harms another, in a job without restarts.

Each class's test is expected to fail, and its control to pass.
"""
import unittest

from scripts import Test

JOINED = """
            halyard.init(resilient=True)
            rank, word = halyard.rank(), halyard.signals()
            def await_failure_of(other):
                try:
                    halyard.wait(word, "==", 9, ranks=[other])
                except halyard.PeerFailed:
                    pass
            ready = halyard.signals()
            def crash_rank_0():
                if rank == 0:
                    halyard.wait(ready, "==", halyard.size() - 1)
                    os.kill(os.getpid(), signal.SIGKILL)
                try:
                    halyard.signal(ready, 1, 0, "add")
                except halyard.PeerFailed:
                    pass
                await_failure_of(0)"""


class SecondFailure(Test):
    def test_spares_a_third_group(self, first_fault: str = "crash_rank_0()") -> None:
        self.write(JOINED + f"""
            group = halyard.Group([rank])
            {first_fault}
            if rank == 2:
                os.kill(os.getpid(), signal.SIGSTOP)
            await_failure_of(2)
            print("rank", rank, "is", "out" if halyard.is_out() else "in", flush=True)
            signal.pause()""")
        job = self.start(ranks=3, hosts=3, HALYARD_GRACE="600s")
        self.assertEqual(job.await_matches(r"rank 1 is (\w+)\n", 1), ["in"], "the healthy group was ended")

    def control(self) -> None:
        self.test_spares_a_third_group("halyard.signal(ready, 1, 2, 'add'); rank == 2 and halyard.wait(ready, '==', 3)")


class ReusedFlag(Test):
    def test_is_no_polling_in_vain(self, fault: str = "crash_rank_0()") -> None:
        """Rank 1 finds a new signal at each test, for ten times the grace."""
        self.write(JOINED + f"""
            group = halyard.Group([rank])
            {fault}
            for _ in range(100 * rank):
                halyard.signal(word, 1, rank)
                while not word[0]:
                    pass
                assert halyard.test(word, "==", 1, group=group)
                word[...] = 0
                time.sleep(0.1)
            print("rank", rank, "finished", flush=True)""")
        _, lines, errors = self.outcome(self.start(HALYARD_GRACE="1s"))
        self.assertIn("rank 1 finished", lines, f"the healthy group was ended: {errors}")

    def control(self) -> None:
        self.test_is_no_polling_in_vain("pass")


class LongWait(Test):
    def test_for_a_working_member_ends_well(self, fault: str = "crash_rank_0()") -> None:
        """Rank 1 waits for eight times the grace, while rank 2 makes steps."""
        self.write(JOINED + f"""
            own = halyard.Group([rank])
            {fault}
            if rank == 1:
                halyard.wait(word, "==", 1, ranks=[2])
                print("rank 1 finished", flush=True)
            if rank == 2:
                for step in range(80):
                    halyard.signal(word, step, 2)
                    halyard.wait(word, "==", step, group=own)
                    time.sleep(0.1)
                halyard.signal(word, 1, 1)""")
        _, lines, errors = self.outcome(self.start(ranks=3, HALYARD_GRACE="1s"))
        self.assertIn("rank 1 finished", lines, f"the healthy group was ended: {errors}")

    def control(self) -> None:
        self.test_for_a_working_member_ends_well("pass")


class GroupMadeAfterACrash(Test):
    def test_saves(self, earlier: str = "pass") -> None:
        self.write(JOINED + f"""
            def save(name):
                loop(halyard.Checkpoint(dict(u=np.ones(1)), name=name, group=halyard.Group([1, 2]), interval_steps=1), int, 2)
            {earlier}
            crash_rank_0()
            time.sleep(2)  # it loads its input
            try:
                save("later")
                print("the save succeeded", flush=True)
            except Exception as error:
                print("the save failed:", error, flush=True)
            signal.pause()""")
        job = self.start(ranks=3, hosts=3, options="--checkpoint-dir disk-{host}", HALYARD_GRACE="600s")
        self.assertEqual(job.await_matches(r"the save (succeeded|failed:.*)\n", 2), ["succeeded"] * 2, "the group cannot save")

    def control(self) -> None:
        self.test_saves("rank and save('earlier')")


if __name__ == "__main__":
    unittest.main()
