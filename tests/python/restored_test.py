"""What a restart must keep besides the arrays' values: the program's output, and its masks."""
import os
import unittest

from programs_test import WithFolder, script, start

IN_DOUBT = 65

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
    def results(self, status=lambda: 0, **parts):
        with start(2, script(LOOP.format(folder=str(self.folder), **parts)), restarts=1) as job:
            self.assertEqual(job.finish(), status(), job)
            return job.lines


class BufferedFiles(Restarted):
    def keeps_every_line(self, **parts):
        def status():
            """The files are appended to, and the job must say so if that has repeated a line."""
            return IN_DOUBT if any(len((self.folder / rank).read_text().split()) > 60 for rank in "01") else 0

        self.results(result="file.close()", status=status, **parts)
        for rank in "01":
            self.assertEqual(set(map(int, (self.folder / rank).read_text().split())), set(range(60)))

    def test_a_file_of_the_set_up(self):
        self.keeps_every_line(set_up="state, file = {'u': np.zeros(1)}, open(str(halyard.rank()), 'a')",
                              each_step="print(step, file=file)")

    def test_one_that_is_opened_again_under_the_same_descriptor(self):
        self.keeps_every_line(set_up="state, file = {'u': np.zeros(1)}, open(str(halyard.rank()), 'ab')",
                              each_step="file = file.close() or open(file.name, 'ab') if step == 15 else file; "
                                        "file.write(b'%d ' % step)")

    def test_one_that_the_collector_has_frozen(self):
        self.keeps_every_line(set_up="state, file = {'u': np.zeros(1)}, open(str(halyard.rank()), 'a'); import gc; gc.freeze()",
                              each_step="print(step, file=file)")

    def test_one_that_gets_its_buffer_after_a_save(self):
        self.keeps_every_line(set_up="state, file = {'u': np.zeros(1)}, open(str(halyard.rank()), 'ab', 0); import io",
                              each_step="file = io.BufferedWriter(file) if step == 15 else file; file.write(b'%d ' % step)")

    def test_one_with_a_method_in_python_beside_an_idle_thread(self):
        self.keeps_every_line(each_step="print(step, file=file)", set_up="""
import io, threading
class Own(io.TextIOWrapper):
    def flush(self):
        super().flush()
threading.Thread(target=threading.Event().wait, daemon=True).start()
state, file = {'u': np.zeros(1)}, Own(open(str(halyard.rank()), 'ab'))""")

    def test_a_full_pipe_that_the_program_does_not_wait_for_fails_no_save(self):
        self.results(each_step="pass", result="file.raw.close()", set_up="""
state, name = {'u': np.zeros(1)}, f'{halyard.rank()}.{halyard.incarnation()}'
os.mkfifo(name)
file = open(os.open(name, os.O_RDONLY | os.O_NONBLOCK) and os.open(name, os.O_WRONLY | os.O_NONBLOCK), 'wb')
while file.raw.write(bytes(4096)):
    pass
file.write(b'more')""")

    def test_a_named_pipe(self):
        readers = []
        for rank in "01":
            os.mkfifo(self.folder / rank)
            readers.append(self.enterContext(open(self.folder / rank, "r+b", 0)))
            os.set_blocking(readers[-1].fileno(), False)
        self.results(set_up="state, file = {'u': np.zeros(1)}, open(str(halyard.rank()), 'wb')",
                     each_step="file.write(bytes([step]))", result="file.close()")
        self.assertEqual([set(reader.read()) for reader in readers], [set(range(60))] * 2)

    def test_the_standard_output(self):
        lines = self.results(set_up="state, sys.stdout = {'u': np.zeros(1)}, open(1, 'w')  # whatever PYTHONUNBUFFERED is",
                             result="end=''",
                             each_step="halyard.rank() and sys.stdout.buffer.write(b'%d\\n' % step)")
        self.assertLessEqual(set(map(str, range(60))), set(lines))

    def test_a_buffer_of_the_programs_own_over_it(self):
        lines = self.results(set_up="state, file = {'u': np.zeros(1)}, open('/dev/stdout', 'wb')", result="file.close()",
                             each_step="halyard.rank() and file.write(b'%d\\n' % step)")
        self.assertLessEqual(set(map(str, range(60))), set(lines))

    def test_the_search_does_not_disturb_a_thread_that_builds_tuples(self):
        set_up = """
import threading
state, ballast = {'u': np.zeros(1)}, [[each] for each in range(100_000)]
file = open('log', 'w')
sys.setswitchinterval(1e-4)
def build():
    while True:
        tuple(os.stat('.') for _ in range(25))
builder = threading.Thread(target=build, daemon=True)
builder.start()"""
        self.assertEqual(self.results(set_up=set_up, each_step="pass", result="builder.is_alive()"), ["True"] * 2)

    def test_a_compressed_file_is_left_to_the_thread_that_writes_it(self):
        set_up = """
import gzip, threading
halyard.ignore_files(str(halyard.rank()))  # each start writes it whole, which no save can know
state, lines = {'u': np.zeros(1)}, [f'{each}\\n' for each in range(1_000_000)]
def dump():
    with gzip.open(str(halyard.rank()), 'wt') as file:
        file.writelines(lines)
writer = threading.Thread(target=dump)
writer.start()"""
        result = "writer.join() or gzip.open(str(halyard.rank()), 'rt').readlines() == lines"
        self.assertEqual(self.results(set_up=set_up, each_step="time.sleep(0.002)", result=result), ["True"] * 2)

    def test_a_save_fails_if_one_cannot_be_flushed(self):
        set_up = "state, file = {'u': np.zeros(1)}, open('log', 'w'); import resource"
        each_step = "resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 40,) * 2); step or file.seek(1 << 40); print(step, file=file)"
        with start(1, script(LOOP.format(folder=str(self.folder), set_up=set_up, each_step=each_step, result=0)), restarts=0) as job:
            self.assertNotEqual(job.finish(), 0, job)
            self.assertIn("cannot be flushed (File too large)", str(job))


class OldHeaps(unittest.TestCase):
    def test_each_keeps_only_the_addresses_of_its_arrays(self):
        program = """
import resource
resource.setrlimit(resource.RLIMIT_AS, (64 << 30,) * 2)
halyard.init(will_rejoin=True, heap_bytes=24 << 30)
arrays = []
for number in range(5):
    arrays.append(halyard.zeros(1 << 20))
    arrays[-1][...] = number
    halyard.rejoin()
print([int(array.mean()) for array in arrays])
"""
        with start(1, script(program), restarts=5) as job:
            self.assertEqual((job.finish(), job.lines), (0, ["[0, 1, 2, 3, 4]"]), job)


class Masks(Restarted):
    def test_a_view_of_the_set_up_still_shares_the_mask(self):
        self.assertEqual(self.results(set_up="u = np.ma.array(np.zeros(102), mask=False); inner, state = u[1:-1], {'u': u}",
                                      each_step="inner[step] = np.ma.masked", result="inner.count(), u.count()"), ["40 42"] * 2)

    def test_entries_that_began_with_one_mask_may_part(self):
        set_up = "m = np.zeros(70, bool); u, v = (np.ma.array(np.zeros(70), mask=m) for _ in 'uv'); state = dict(u=u, v=v)"
        self.assertEqual(self.results(set_up=set_up, each_step="u.unshare_mask()[step] = np.ma.masked",
                                      result="u.count(), v.count()"), ["10 70"] * 2)

    def test_they_resume_on_another_number_of_ranks(self):
        program = script(f"""
            halyard.init(resilient=True)
            grid = halyard.Grid((12, 10))
            u = np.ma.array(grid.zeros(1, complex), mask=False)
            field = grid.add_field(u, 1)
            grid.commit()
            i, j = np.ogrid[grid.block.slices]
            cells = np.argwhere(i == j) + grid.block.first
            v, traces, times = u.copy(), np.ma.zeros((4, len(cells))), np.ma.zeros(4)
            checkpoint = halyard.Checkpoint(dict(u=u, v=v, traces=traces, times=times), interval_steps=3, directory="{self.folder}")
            checkpoint.mark_field("v", field)
            checkpoint.mark_cells("traces", grid, cells, axis=1)
            checkpoint.mark_alike("times")
            def work(first):
                for step in range(first, 4):
                    checkpoint.step(step)
                    u.mask[field.owned] |= (3 * i + j) % 7 == step
                    v.mask[field.owned] |= i == step
                    traces[step, cells[:, 0] == 2 * step] = times[step] = np.ma.masked
                print(first, (u.mask[field.owned] == ((3 * i + j) % 7 < 4)).all(), (v.mask[field.owned] == (i < 4)).all(),
                      (traces.mask == (cells[:, 0] == 2 * np.c_[:4])).all(), times.count())
            checkpoint.run(work)""")
        for ranks, first in (3, 0), (2, 3):
            with start(ranks, program) as job:
                self.assertEqual((job.finish(), job.lines), (0, [f"{first} True True True 0"] * ranks), job)


if __name__ == "__main__":
    unittest.main()
