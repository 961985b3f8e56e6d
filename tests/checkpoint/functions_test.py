"""State that a pair of functions saves and restores. See functions.cc."""
import signal
import subprocess
import unittest
from typing import Any

from harness import Job, program, test_program
from scripts import Test

# The bytes grow, shrink and vanish, beside a field that can be compressed. A step's value depends on all those before.
HISTORY = """
import hashlib
halyard.init(resilient=True)
grid = halyard.Grid((48, 600))
u = grid.zeros(ghost=1)
grid.add_field(u, ghost=1)
state = {"history": b"", "digest": bytes([halyard.rank()])}
checkpoint = halyard.Checkpoint({"u": u}, directory=os.environ.get("DIRECTORY"), interval_steps=1)
for name in sorted(state, reverse=halyard.incarnation() % 2 == 1):
    checkpoint.add_functions(name, lambda name=name: state[name], lambda data, name=name: state.update({name: data}))
def advance(step):
    if str(step) == os.environ.get("KILL"):
        die_once()
    if str(step) == os.environ.get("HOLD") and halyard.incarnation() == 0:
        hold("go")
    u[...] += 1
    state["digest"] = hashlib.sha256(state["history"] + state["digest"] + u.tobytes()).digest()
    state["history"] = (state["digest"] * 100000)[:(7, 3000001, 0, 70001)[(step + halyard.rank()) % 4]]
    halyard.world.barrier()
loop(checkpoint, advance)
say("result", halyard.world.allgather(np.frombuffer(state["digest"], np.uint8)).tobytes().hex())
halyard.finalize()
"""


class FunctionsInC(Test):
    def summing(self, mistake: str, ranks: int = 2) -> Job:
        return self.start(mistake, program=str(test_program("checkpoint_functions")), ranks=ranks, options="--restarts 1")

    def test_a_list_that_grows_survives_a_restart(self) -> None:
        self.assertEqual(self.lines(self.summing("none")), ["from 0", "from 5", "result 66"])

    def test_errors_name_the_function(self) -> None:
        for mistake, words in (("save-fails", "saves 'list' has returned 7"), ("save-throws", "saves 'list' has thrown: no device"),
                               ("save-throws-a-number", "has thrown an exception"), ("save-saves", "must not use its checkpoint"),
                               ("write-fails", "after a write that failed"), ("same-name", "already has functions for 'list'")):
            with self.subTest(mistake):
                self.assert_fails(self.summing(mistake, ranks=1), words)
        self.assert_fails(self.summing("restore-throws"), "at rank 0, the function that restores 'list' has thrown: no device")


class FunctionsOfChangingSize(Test):
    def setUp(self) -> None:
        super().setUp()
        self.write(HISTORY)
        self.result = self.lines(self.start(ranks=3))[-1]

    def test_a_restart_is_exact(self) -> None:
        for step in 2, 5:
            lines = self.lines(self.start(ranks=3, hosts=3, options="--restarts 1", KILL=step))
            self.assertEqual(lines, ["from 0", f"from {step}", self.result])

    def test_so_is_one_after_a_lost_host(self) -> None:
        job = self.start(ranks=3, hosts=3, options="--restarts 1", HOLD=6)
        job.await_matches("holding", 1)
        job.launchers[2].signal_all(signal.SIGKILL)
        self.assertEqual((job.launchers[0].wait(), job.launchers[0].out.splitlines()[-2:]), (0, ["from 6", self.result]), job)

    def test_so_is_a_new_job_and_one_of_another_size_is_refused(self) -> None:
        places: list[dict[str, Any]] = [{"DIRECTORY": "saved"}, {"options": "--checkpoint-dir disk"}]
        for place in places:
            self.lines(self.start(ranks=3, STEPS=7, **place))
            self.assert_fails(self.start(ranks=2, **place), "some of the state is saved by functions")
            self.assertEqual(self.lines(self.start(ranks=3, **place)), ["from 6", self.result])
        for directory in "saved", "disk":
            subprocess.run([program("halyard"), "checkpoint", "verify", directory], cwd=self.folder, check=True, capture_output=True)

    def test_a_damaged_tail_is_not_restored(self) -> None:
        self.lines(self.start(ranks=3, STEPS=7, DIRECTORY="saved"))
        part, = self.folder.glob("saved/*/members/1/*-step-6.part")
        data = bytearray(part.read_bytes())
        data[-20] ^= 1
        part.write_bytes(data)
        self.assertEqual(self.lines(self.start(ranks=3, DIRECTORY="saved")), ["from 5", self.result])


class FunctionsInPython(Test):
    def test_their_exceptions_come_from_the_checkpoints_calls(self) -> None:
        for save, restore, words in (("1 / 0", "0", "ZeroDivisionError"), ("{}", "0", "saves 'x' must return bytes, not dict"),
                                     ("b''", "[][0]", "IndexError")):
            self.write(f"""
                halyard.init(resilient=True)
                checkpoint = halyard.Checkpoint(dict(), interval_steps=5)
                checkpoint.add_functions("x", lambda: {save}, lambda data: {restore})
                loop(checkpoint, lambda step: (step == 7 and die_once(), halyard.world.barrier()))""")
            self.assert_fails(self.start(options="--restarts 1"), words)

    def test_a_rejoin_before_the_first_save_restores_the_initial_state(self) -> None:
        self.write("""
            halyard.init(resilient=True, will_rejoin=True)
            steps = bytearray()
            while True:
                try:
                    checkpoint = halyard.Checkpoint(dict(), interval_steps=100)
                    checkpoint.add_functions("steps", lambda: steps, lambda data: steps.__init__(data))
                    loop(checkpoint, lambda step: (steps.append(step), step == 7 and die_once(), halyard.world.barrier()))
                    break
                except halyard.PeerFailed:
                    halyard.rejoin()
            say("result", sum(steps))""")
        self.assertEqual(self.lines(self.start(options="--restarts 1"))[-1], "result 66")


if __name__ == "__main__":
    unittest.main()
