"""A restart leaves out the rounds in which no member has anything to say. One member is enough to have them."""
import unittest

from scripts import Test

# Only rank 1 has an input, or a file. It spoils that after a save, and dies.
PROGRAM = """
halyard.init(resilient=True)
rank, u = halyard.rank(), np.zeros(1, int)
checkpoint = halyard.Checkpoint({"u": u}, interval_steps=5)
file = halyard.open_file("output") if rank == 1 and os.environ["KIND"] == "output" else None
if rank == 1 and not file:
    checkpoint.add_input("input")
def advance(step):
    if step == 7:
        if (rank, halyard.incarnation()) == (1, 0) and os.environ["SPOILS"] == "yes":
            os.truncate(os.environ["KIND"], 1)
        halyard.world.barrier()
        die_once()
    halyard.world.barrier()
    if file:
        file.write("step\\n")
    u[...] += 1
try:
    loop(checkpoint, advance)
    os.write(1, f"rank {rank} ends with {u[0]}\\n".encode())
except halyard.Mismatch as error:
    os.write(1, f"rank {rank} keeps {u[0]}: {error}\\n".encode())
halyard.finalize()
"""


class LoneObjector(Test):
    def lines_of_ranks(self, kind: str, spoils: str) -> list[str]:
        self.write(PROGRAM)
        (self.folder / "input").write_text("model")
        _, lines, errors = self.outcome(self.start(ranks=3, options="--restarts 1", KIND=kind, SPOILS=spoils))
        lines = sorted(line for line in lines if line.startswith("rank"))
        self.assertEqual(len(lines), 3, errors)
        return lines

    def assert_all_refuse(self, kind: str, words: str) -> None:
        for rank, line in enumerate(self.lines_of_ranks(kind, "yes")):
            self.assertRegex(line, f"rank {rank} keeps 0: .*at rank 1, .*{words}")

    def test_its_changed_input_changes_no_members_memory(self) -> None:
        self.assert_all_refuse("input", "changed while the job ran")

    def test_nor_does_its_shortened_file(self) -> None:
        self.assert_all_refuse("output", "now has only 1")

    def test_all_go_on_if_its_file_is_whole(self) -> None:
        self.assertEqual(self.lines_of_ranks("output", "no"), [f"rank {rank} ends with 12" for rank in range(3)])
        self.assertEqual((self.folder / "output").read_text(), "step\n" * 12)


if __name__ == "__main__":
    unittest.main()
