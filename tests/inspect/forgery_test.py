"""What the tools and a launcher do with a status page or a mailbox that is forged. This process is the forger."""
import fcntl
import json
import os
import struct
import threading
import unittest
from pathlib import Path

from launch.launching import MEMBER
from live_test import InspectTest, tool

FACTS = struct.Struct("<QiiIIi")  # job, rank, ranks, host, hosts, pid; after the page's first word
SECRET_AT = 56


class Forgeries(InspectTest):
    def memory_file(self, name, content, sealed=True):
        file = os.memfd_create(name, os.MFD_CLOEXEC | os.MFD_ALLOW_SEALING)
        self.addCleanup(os.close, file)
        os.write(file, content)
        if sealed:
            fcntl.fcntl(file, fcntl.F_ADD_SEALS, fcntl.F_SEAL_SHRINK | fcntl.F_SEAL_GROW)
        return file

    def page_of(self, job, rank):
        (pid,) = job.pids_of(rank)
        return next(bytearray(file.read_bytes()) for file in Path(f"/proc/{pid}/fd").iterdir()
                    if "halyard-status" in os.readlink(file))

    def pose_as_rank(self, page, sealed=True, **changes):
        facts = dict(zip(["job", "rank", "ranks", "host", "hosts", "pid"], FACTS.unpack_from(page, 8)))
        FACTS.pack_into(page, 8, *(facts | {"pid": os.getpid()} | changes).values())
        done = threading.Event()
        threading.Thread(target=done.wait).start()  # the tools pass over a process with one thread
        self.addCleanup(done.set)
        return self.memory_file("halyard-status", page, sealed)

    def ranks_in_top(self, job):
        return json.loads(self.ask(job, "top", "--json", "--sort", "rank", "--interval", "10ms"))["ranks"]

    def test_a_page_with_a_rank_beyond_the_job_is_passed_over(self):
        job = self.subject(2, "named", 1)
        self.pose_as_rank(self.page_of(job, 0), rank=200_000, ranks=200_001)
        self.assertEqual(len(self.ranks_in_top(job)), 2)

    def test_a_page_without_the_jobs_secret_does_not_stand_in_for_a_rank(self):
        job = self.subject(2, "named", 1)
        page = self.page_of(job, 0)
        struct.pack_into("<q", page, SECRET_AT - 8, struct.unpack_from("<q", page, SECRET_AT - 8)[0] + 10**6)  # newer
        page[SECRET_AT] ^= 1
        self.pose_as_rank(page)
        self.assertEqual([rank["pid"] for rank in self.ranks_in_top(job)], job.pids_of(0) + job.pids_of(1))

    @unittest.skipUnless(os.geteuid() == 0, "this needs root")
    def test_root_looks_into_another_users_job_only_if_it_chooses_that(self):
        job = self.subject(2, "named", 1, SECRET=self.secret)
        page = self.page_of(job, 0)
        job.process.terminate()
        job.process.wait()
        os.fchown(self.pose_as_rank(page), 65534, -1)
        self.assertIn("is user 65534's", tool("why", HALYARD_SECRET=self.secret).stderr)
        self.assertEqual(tool("why", "--pid", os.getpid()).returncode, 0)

    def test_a_page_that_shrinks_does_not_end_a_launcher(self):
        hosts = self.hosts(2, 2, MEMBER, "steps", self.stop_file)
        for host in hosts:
            host.wait_for("is stepping")
        file = self.pose_as_rank(self.page_of(hosts[1], 1), sealed=False)
        self.ask(hosts[0], "why")
        os.ftruncate(file, 0)
        self.ask(hosts[0], "why")
        self.stop_file.touch()
        self.expect(hosts, 0)

    def test_a_programs_name_does_not_reach_the_terminal_as_it_is(self):
        program = self.folder / "\x1b]0;x\x07\x1b[2J"
        program.symlink_to(MEMBER)
        job = self.run_job(1, program, "steps", self.stop_file)
        job.wait_for("is stepping")
        self.assertIn("?]0;x??[2J", self.ask(job, "top", "--count", 1, "--interval", "10ms"))

    def test_drain_writes_to_nothing_but_a_pipe(self):
        victim = self.folder / "victim"
        victim.write_text("untouched")
        target = os.open(victim, os.O_PATH)  # which needs no permission on the file
        self.addCleanup(os.close, target)
        self.memory_file("halyard-mailbox-1", struct.pack("<QQIi", 1, 0, 64, target) + bytes(64))
        self.assertNotEqual(tool("drain", 1, "--pid", os.getpid()).returncode, 0)
        self.assertEqual(victim.read_text(), "untouched")


if __name__ == "__main__":
    unittest.main()
