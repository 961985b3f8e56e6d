"""A file system whose power can fail: ext4 in a file, shut down without writing what has not been synced."""

import fcntl
import os
import struct
import subprocess
import sys
from pathlib import Path

from harness import SKIPPED, until

EXT4_IOC_SHUTDOWN = 0x8004587D
WITHOUT_FLUSHING_THE_JOURNAL = 2


class Disk:
    """It is mounted in the test's private mount namespace, so it goes when the test does."""

    def __init__(self, folder):
        self._image, self.path = folder / "disk.img", Path("/run/disk")
        self.path.mkdir()
        with open(self._image, "wb") as image:
            image.truncate(256 << 20)
        if subprocess.run(["mkfs.ext4", "-q", self._image]).returncode or self._mount().returncode:
            print("skipped: this needs loop devices and ext4")
            sys.exit(SKIPPED)

    def _mount(self):
        return subprocess.run(["mount", "-o", "loop,commit=600", self._image, self.path])

    def lose_power(self):
        root = os.open(self.path, os.O_RDONLY)
        fcntl.ioctl(root, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING_THE_JOURNAL))
        os.close(root)

    def restart(self):
        # A killed process leaves its namespaces before the kernel closes its files, so the disk may still be busy.
        until(lambda: subprocess.run(["umount", self.path]).returncode == 0, "the killed job's files to be closed")
        self._mount().check_returncode()
