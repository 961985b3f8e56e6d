"""What a restart must keep besides the arrays' values: the program's output, and its masks."""
import unittest

from programs_test import WithFolder, script, start

LOOP = """
halyard.init(resilient=True)
os.chdir({folder!r})
{set_up}
checkpoint = halyard.Checkpoint(state, interval_steps=10)

def work(first):
    global file
    assert (first > 0) == (halyard.incarnation() > 0)
    for step in range(first, 60):
        checkpoint.step(step)
        if (halyard.rank(), halyard.incarnation(), step) == (1, 0, 45):
            os.kill(os.getpid(), 9)
        halyard.world.barrier()
        {each_step}

checkpoint.run(work)
print({result})
"""


class Restarted(WithFolder):
    def results(self, **parts):
        with start(2, script(LOOP.format(folder=str(self.folder), **parts)), restarts=1) as job:
            self.assertEqual(job.finish(), 0, job)
            return job.lines


class BufferedFiles(Restarted):
    def keeps_every_line(self, **parts):
        self.results(result="file.close()", **parts)
        for rank in "01":
            self.assertEqual(set(map(int, (self.folder / rank).read_text().split())), set(range(60)))

    def test_a_file_of_the_set_up(self):
        self.keeps_every_line(set_up="state, file = {'u': np.zeros(1)}, open(str(halyard.rank()), 'a')",
                              each_step="print(step, file=file)")

    def test_one_that_is_opened_again_under_the_same_descriptor(self):
        self.keeps_every_line(set_up="state, file = {'u': np.zeros(1)}, open(str(halyard.rank()), 'ab')",
                              each_step="file = file.close() or open(file.name, 'ab') if step == 15 else file; "
                                        "file.write(b'%d ' % step)")


class Masks(Restarted):
    def test_a_view_of_the_set_up_still_shares_the_mask(self):
        self.assertEqual(self.results(set_up="u = np.ma.array(np.zeros(102), mask=False); inner, state = u[1:-1], {'u': u}",
                                      each_step="inner[step] = np.ma.masked", result="inner.count(), u.count()"), ["40 42"] * 2)

    def test_entries_that_began_with_one_mask_may_part(self):
        set_up = "m = np.zeros(70, bool); u, v = (np.ma.array(np.zeros(70), mask=m) for _ in 'uv'); state = dict(u=u, v=v)"
        self.assertEqual(self.results(set_up=set_up, each_step="u.unshare_mask()[step] = np.ma.masked",
                                      result="u.count(), v.count()"), ["10 70"] * 2)


if __name__ == "__main__":
    unittest.main()
