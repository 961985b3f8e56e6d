"""Snapshots take no host past its memory, and a host that lacks it is the one to be replaced."""
import unittest

from harness import Job, enter_private_namespaces
from scripts import PYTHON, Test

# Each rank has 20 MiB of state. Rank 0 is the first to exit at an error.
STATE = """
halyard.init(resilient=True)
u = np.random.default_rng(1).integers(0, 256, 20 << 20, np.uint8)
def advance(step):
    say("step", step)
    if str(step) == os.environ.get("SHRINK") and halyard.incarnation() == 0:
        with open("meminfo", "r+") as file:
            file.write("MemAvailable:   40960 kB")
    halyard.world.barrier()
try:
    loop(halyard.Checkpoint({"u": u}, interval_steps=5), advance)
except halyard.Error as error:
    print(error, file=sys.stderr)
    time.sleep(halyard.rank() / 2)
    os._exit(1)
halyard.finalize()
"""


class Memory(Test):
    def job(self, hosts: int, ranks: int, mebibytes: int, has_spare: bool = False, **variables: str) -> Job:
        """The last host is told that it has so much memory free."""
        self.write(STATE)
        (self.folder / "meminfo").write_text(f"MemAvailable: {mebibytes << 10:7} kB\n")
        job = self.enterContext(Job(hosts, ranks, cwd=self.folder, environment={"OMP_NUM_THREADS": "1", **variables}))
        command = "run", "--restarts", int(has_spare)
        if has_spare:
            job.launch_spare("spare", None, *command, program=[PYTHON, "main.py"])
        for host in range(hosts):
            if host == hosts - 1:
                job.prefix = ["unshare", "--mount", "sh", "-c", 'mount --bind meminfo /proc/meminfo && exec "$@"', "sh"]
            job.launch(host, *command, program=[PYTHON, "main.py"])
        return job

    def test_the_need_is_told_before_the_first_step_and_the_first_save_is_refused(self) -> None:
        status, lines, errors = self.outcome(self.job(1, 1, 50))
        self.assertEqual((status, lines[-1]), (1, "step 4"), errors)
        need = "rank 0 needs 41 MiB more memory for two snapshots of its state, but 50 MiB are free"
        self.assertIn(f"warning: saves are likely to fail: {need}", errors)
        self.assertEqual(errors.count(need), 2, errors)

    def test_an_estimate_for_the_whole_host_refuses_nothing(self) -> None:
        status, _, errors = self.outcome(self.job(1, 3, 100))
        self.assertEqual(status, 0, errors)
        self.assertEqual(errors.count("or about 121 MiB with the other ranks of its host"), 1, errors)

    def test_the_estimate_includes_the_shards_of_two_checkpoints(self) -> None:
        """On three hosts each part has two copies."""
        errors = self.outcome(self.job(3, 3, 100))[2]
        self.assertIn("warning: saves are likely to fail: rank 2 needs 41 MiB more memory for two snapshots of its state, "
                      "and its host up to 81 MiB for other hosts' shards, but 100 MiB are free", errors)
        self.assertEqual(self.outcome(self.job(3, 3, 140))[::2], (0, ""))

    def test_a_host_with_room_hears_nothing(self) -> None:
        self.assertEqual(self.outcome(self.job(1, 3, 140))[::2], (0, ""))

    def test_a_spare_replaces_the_host_without_room_for_snapshots_or_for_shards(self) -> None:
        for mebibytes, shrinks, words in (50, "", "rank 2 needs 41 MiB"), (4000, "2", "host 2 cannot hold its share"):
            with self.subTest(words):
                job = self.job(3, 3, mebibytes, True, SHRINK=shrinks)
                status, lines, errors = self.outcome(job)
                self.assertEqual((status, lines[-1]), (0, "step 11"), errors)
                self.assertIn(words, errors)
                self.assertIn("in place of host 2", job.launchers["spare"].err)


# Two fields of 24 MiB, which are noise in as many of their planes as PLANES says for each step. Each rank prints how
# many MiB its snapshots have after each save.
FIELDS = """
halyard.init(resilient=True)
grid = halyard.Grid((2 * 96, 256, 256), blocks=(2, 1, 1))
u, v = grid.zeros(ghost=1, dtype=np.float32), grid.zeros(ghost=1, dtype=np.float32)
grid.add_field(u, ghost=1), grid.add_field(v, ghost=1)
grid.commit()
planes = [int(each) for each in os.environ["PLANES"].split()]
def state_at(step, field):
    noise = np.zeros_like(u)
    noise[:planes[step]] = np.random.default_rng([step, field]).random(noise[:planes[step]].shape)
    return noise
def snapshots():
    links = [f"/proc/self/fd/{each}" for each in os.listdir("/proc/self/fd")]
    return sum(os.stat(each).st_blocks for each in links if "halyard-checkpoint" in os.path.realpath(each)) >> 11
checkpoint = halyard.Checkpoint(dict(u=u, v=v), interval_steps=10**6)
def work(first):
    assert first == 0 or (u == state_at(first - 1, 0)).all() and (v == -state_at(first - 1, 1)).all()
    for step in range(first, len(planes)):
        u[...] = state_at(step, 0)
        v[...] = -state_at(step, 1)
        if str(step) == os.environ.get("SHRINK"):
            with open("meminfo", "r+") as file:
                file.write("MemAvailable:    8192 kB")
        checkpoint.save(step + 1)
        say("has", step, snapshots())
        halyard.world.barrier()
        if str(step) == os.environ.get("KILL") and halyard.incarnation() == 0:
            os._exit(9)
checkpoint.run(work)
halyard.finalize()
"""


class CompressedSnapshots(Test):
    def job(self, **variables: str) -> Job:
        self.write(FIELDS)
        (self.folder / "meminfo").write_text("MemAvailable: 4096000 kB\n")
        job = self.enterContext(Job(2, 2, cwd=self.folder, environment={"OMP_NUM_THREADS": "1", **variables}))
        job.prefix = ["unshare", "--mount", "sh", "-c", 'mount --bind meminfo /proc/meminfo && exec "$@"', "sh"]
        return job.launch_all("run", "--restarts", int("KILL" in variables), program=[PYTHON, "main.py"])

    def test_they_grow_and_shrink_with_what_they_hold_through_a_restart(self) -> None:
        status, lines, errors = self.outcome(self.job(PLANES="1 1 1 48 48 48 1 1", KILL="3"))
        self.assertEqual(status, 0, errors)
        mebibytes = {int(step): int(size) for _, step, size in map(str.split, lines)}
        self.assertLess(max(mebibytes[2], mebibytes[7]), 20, lines)
        self.assertTrue(30 < mebibytes[5] < 70, lines)

    def test_one_that_outgrows_the_memory_is_refused(self) -> None:
        status, lines, errors = self.outcome(self.job(PLANES="1 1 1 96", SHRINK="3"))
        self.assertEqual((status, lines[-1].split()[1]), (1, "2"), errors)
        self.assertRegex(errors, r"needs 4\d MiB more memory for a snapshot of its state.* but 8 MiB are free")


if __name__ == "__main__":
    enter_private_namespaces()
    unittest.main()
