"""Time levels that are bound by the step's number, and saves that suit those which are not. See levels.c."""
import struct
import subprocess
import unittest

from harness import Job, program, test_program
from scripts import Test


class DeclaredLevels(Test):
    def ring(self, mistake: str = "none", ranks: int = 2, restarts: int = 1, steps: int = 20) -> Job:
        return self.start(mistake, program=str(test_program("checkpoint_levels")), ranks=ranks, options=f"--restarts {restarts}",
                          STEPS=steps)

    def test_a_restart_out_of_turn_is_right(self) -> None:
        self.assertEqual(self.lines(self.ring()), ["from 0", "from 7", "result 20 20"])

    def test_so_is_a_job_of_another_size_and_an_export(self) -> None:
        self.lines(self.ring(ranks=1, steps=15))
        subprocess.run([program("halyard"), "checkpoint", "export", "saved", "u", "u.npy"], cwd=self.folder, check=True)
        self.assertEqual(struct.unpack("12d", (self.folder / "u.npy").read_bytes()[-96:]), (14,) * 12)
        self.assertEqual(self.lines(self.ring(ranks=3)), ["from 14", "result 20 20"])

    def test_mistakes_are_refused_with_no_fault(self) -> None:
        for mistake, words in (("ahead", "choose one with halyard_grid_bind_step"), ("gather", "choose one with"),
                               ("by-address", "bind it with halyard_grid_bind_step"), ("no-levels", "has no time levels"),
                               ("overlap", "share memory"), ("small", "has 8 bytes"), ("added-late", "before adding the grid")):
            with self.subTest(mistake):
                self.assert_fails(self.ring(mistake, ranks=1, restarts=0, steps=0 if mistake == "gather" else 8), words)


class UnseenLevels(Test):
    def test_a_chosen_save_finds_two_three_or_four_swapped_levels_in_turn(self) -> None:
        """Each incarnation but the last is killed after its first save."""
        self.write("""
            halyard.init(resilient=True)
            rings = [[np.zeros(1, int) for _ in range(count)] for count in (2, 3, 4)]
            checkpoint = halyard.Checkpoint({str(index): level for index, level in enumerate(sum(rings, []))})
            def work(step):
                while halyard.incarnation() < 3 and not halyard.world.allreduce(checkpoint.info.saves):
                    checkpoint.step(step)
                    for ring in rings:
                        ring[1][...] = ring[0] + 1
                        ring.append(ring.pop(0))
                    step += 1
                if halyard.incarnation() < 3:
                    os.kill(os.getpid(), signal.SIGKILL)
                say(step, *(ring[0][0] for ring in rings))
            checkpoint.run(work)""")
        step, *values = map(int, self.lines(self.start(ranks=1, options="--restarts 3"))[-1].split())
        self.assertGreater(step, 0)
        self.assertEqual(values, [step] * 3)


if __name__ == "__main__":
    unittest.main()
