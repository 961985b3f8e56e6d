"""What the tests of Python programs' files share."""
import textwrap
from pathlib import Path

from harness import Job
from scripts import Test

IN_DOUBT = 65

# DEATHS has a place for each incarnation, at which rank 1 dies once rank 0 has written its lines out.
HEAD = """
halyard.init(resilient=True, will_rejoin="REJOIN" in os.environ)
WRITES = halyard.rank() == 0
def reach(place, file=None):
    deaths = os.environ.get("DEATHS", "").split()
    is_due = deaths[halyard.incarnation():][:1] == [str(place)]
    if is_due and file:
        file.flush()
    halyard.world.barrier()
    if is_due and halyard.rank() == halyard.size() - 1:
        os.kill(os.getpid(), signal.SIGKILL)
    halyard.world.barrier()
def saving(name="main", interval=5, **options):
    return halyard.Checkpoint({"u": np.zeros(1)}, name=name, description="test", interval_steps=interval,
                              directory=os.environ.get("DIRECTORY"), **options)
def declared(name="report"):
    return halyard.open_file(name) if WRITES else open(os.devnull, "w")
"""


def numbers(count: int, prefix: str = "") -> str:
    return "".join(f"{prefix}{each}\n" for each in range(count))


class FilesTest(Test):
    def program(self, text: str) -> None:
        self.write(HEAD + textwrap.dedent(text) + "\nhalyard.finalize()\n")

    def job(self, deaths: str = "", **others: object) -> Job:
        return self.start(**{"options": "--restarts 3", "DEATHS": deaths, **others})  # type: ignore[arg-type]

    def text(self, name: str = "report") -> str:
        return (self.folder / name).read_text()

    def side_files(self) -> list[Path]:
        return sorted(self.folder.rglob(".*.kept-*"))

    def remove_side_files(self) -> None:
        for side_file in self.side_files():
            side_file.unlink()

    def assert_right(self, job: Job, expected: str, name: str = "report") -> None:
        self.lines(job)
        self.assertEqual(self.text(name), expected)
        self.assertEqual(self.side_files(), [])

    def assert_in_doubt(self, job: Job, pattern: str) -> list[str]:
        status, lines, errors = self.outcome(job)
        self.assertEqual(status, IN_DOUBT, errors)
        self.assertRegex(errors, pattern)
        return lines
