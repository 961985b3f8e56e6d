"""usage: old_work.py PREFIX_OF_3db911ab PREFIX_OF_48d5a931

The jobs that earlier versions have left unfinished in old/format-3.tar.xz, format-4.tar.xz and format-3-then-4.tar.xz.
As a program, it has the versions that are installed in those prefixes write the archives again.

Each case is a folder, with `now` and `early`, a backup of it, and with `result`, which a calm run of that version printed.
"""
import dataclasses
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import Job

OLD = Path(__file__).resolve().parent / "old"


@dataclasses.dataclass(frozen=True)
class Case:
    shape: str = "up"  # as in old/work.c, or `python`
    hosts: int = 1
    disks: int = 0  # so many of the hosts have a --checkpoint-dir
    is_shared: bool = False
    is_survey: bool = False
    has_code: bool = False
    model: str = ""

    @property
    def stops(self) -> tuple[int, int]:
        """Where `early` and `now` have failed. Each has saved a step five before that."""
        return (75, 35) if self.shape == "down" else (25, 65)

    def start(self, folder: Path, halyard: str, program: str, disks: Sequence[object] = (), **variables: object) -> Job:
        """The words and the working directory are the same wherever the files and the programs lie."""
        given = {"SHAPE": self.shape, "PROGRAM": program, "DIRECTORY": self.is_shared and folder / "saved", "CODE": self.has_code,
                 "MODEL": self.model, "WORK": OLD, "OMP_NUM_THREADS": 1} | variables
        job = Job(self.hosts, halyard=halyard, environment={name: str(value) for name, value in given.items() if value}, cwd="/")
        ranks = max(self.hosts, 2)
        words = 'PYTHONPATH=$PYTHONPATH:$WORK exec "$PROGRAM" -B -c "import work"' if self.shape == "python" else 'exec "$PROGRAM"'
        for host in range(self.hosts):
            options = [*(job.host_arguments(host) if self.hosts > 1 else []),
                       *(["--tasks", 3, "--ranks-per-task", ranks] if self.is_survey else []),
                       *(["--checkpoint-dir", folder / str(disks[host] if disks else host)] if host < self.disks else [])]
            job.start(host, None, ["run", "-n", ranks, *options, "--", "sh", "-c", words])
        return job


CASES = {
    "shared": Case(is_shared=True),
    "shared-down": Case("down", is_shared=True),
    "shared-nested": Case("nested", is_shared=True, model="one model"),
    "shared-survey": Case("nested", disks=1, is_shared=True, is_survey=True),
    "shared-python": Case("python", is_shared=True),
    "both": Case(hosts=3, disks=3, is_shared=True),
    "copies": Case(hosts=3, disks=3),
    "code": Case(hosts=6, disks=6, has_code=True),
    "compressed": Case(hosts=4, disks=3),
    "down": Case("down", hosts=3, disks=3),
    "nested": Case("nested", hosts=3, disks=3, model="one model"),
    "survey": Case("nested", hosts=2, disks=2, is_survey=True),
    "python-survey": Case("python", hosts=2, disks=2, is_survey=True),
}

ARCHIVES = {"format-3": list(CASES), "format-4": list(CASES),
            "format-3-then-4": ["shared", "shared-down", "copies", "down", "nested", "survey"]}


def run_version(prefix: Path, case: Case, folder: Path, stop: int = 0) -> str:
    program = folder.with_name("work")
    subprocess.run(["cc", OLD / "work.c", f"-I{prefix}/include", f"-L{prefix}/lib", f"-Wl,-rpath,{prefix}/lib", "-lhalyard", "-o", program], check=True)
    with case.start(folder, str(prefix / "bin/halyard"), sys.executable if case.shape == "python" else str(program), STOP=stop,
                    PYTHONPATH=next(prefix.glob("lib/python*/site-packages"))) as job:
        job.await_exit(120, success=not stop)
        program.unlink()
        return job.output()


def write_archive(name: str, first: Path, second: Path) -> None:
    cases = ARCHIVES[name]
    with tempfile.TemporaryDirectory() as scratch:
        for each in cases:
            case, folder = CASES[each], Path(scratch, each)
            folder.mkdir()
            (folder / "result").write_text(run_version(second, case, folder / "calm"))
            shutil.rmtree(folder / "calm")
            run_version(first, case, folder / "now", case.stops[0])
            shutil.copytree(folder / "now", folder / "early")
            assert " from " in run_version(second, case, folder / "now", case.stops[1]), each
        subprocess.run(["tar", "-C", scratch, "-cJf", OLD / f"{name}.tar.xz", "--owner=0", "--group=0", "--sort=name", *cases], check=True)


if __name__ == "__main__":
    third, fourth = map(Path, sys.argv[1:])
    with ThreadPoolExecutor() as pool:
        list(pool.map(write_archive, ARCHIVES, (third, fourth, third), (third, fourth, fourth)))
