"""Small disks that can be carried from one machine to another, filled, and made unreadable."""
import contextlib
import os
import shutil
import subprocess
from pathlib import Path


class Disk:
    """A tmpfs in `folder`. Its reads can fail only in a job that has `environment_for(folder)`."""

    def __init__(self, folder: Path, name: str):
        self._top = folder / name
        self._top.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m,mode=755", "none", self._top], check=True)
        self.path = self._top / "saved"
        self._mark = folder / str(self._top.stat().st_dev)

    def __repr__(self) -> str:
        return self._top.name

    @staticmethod
    def environment_for(folder: Path) -> dict[str, str]:
        return {"FAILING_DISKS": str(folder), "LD_PRELOAD": str(Path(os.environ["BINARIES"]).parent / "lib/libcampaign_failing_reads.so")}

    def fill(self, bytes_left: int) -> None:
        with open(self._top / "ballast", "wb", buffering=0) as ballast:
            with contextlib.suppress(OSError):
                while ballast.write(bytes(1 << 20)):
                    pass
            ballast.truncate(max(0, ballast.tell() - bytes_left))

    def fail_reads(self) -> None:
        self._mark.touch()

    def fails_reads(self) -> bool:
        return self._mark.exists()

    def mend(self) -> None:
        self._mark.unlink(missing_ok=True)
        (self._top / "ballast").unlink(missing_ok=True)

    def erase(self) -> None:
        shutil.rmtree(self.path, ignore_errors=True)

    def close(self) -> None:
        """Leaves a list of its files among the logs."""
        self._top.with_suffix(".list").write_text("".join(f"{each}\n" for each in sorted(self._top.rglob("*"))))
        subprocess.run(["umount", "--lazy", self._top], check=True)
