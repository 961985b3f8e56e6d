#!/usr/bin/python3
# flake8: noqa
"""No fault. A job with 5 iterations in each of two bands is followed by one with 7, which must be refused or be right.
With DEVITO_PYTHON set, the band is also Devito's src.data.
Exits with 1 if the bug shows, 0 if not, 2 if it could not run. CONTROL=1 leaves the trigger out."""
import glob, os, re, subprocess, sys, tempfile
CONTROL = os.environ.get("CONTROL") == "1"
def hook(*error): sys.__excepthook__(*error); sys.stdout.flush(); os._exit(2)
sys.excepthook = hook
libdir = subprocess.check_output(["pkg-config", "--variable=libdir", "halyard"], text=True).strip()
temporary = tempfile.TemporaryDirectory(prefix="halyard-find-"); top = temporary.name
ENV = {**os.environ, "PYTHONDONTWRITEBYTECODE": "1", "OPENBLAS_NUM_THREADS": "1",
       "PYTHONPATH": ":".join(glob.glob(libdir + "/python3*/*-packages") + os.environ.get("PYTHONPATH", "").split(":"))}
def put(name, text):
    with open(f"{top}/{name}", "w") as file: file.write(text)
def job(*words, options=(), python=sys.executable, **variables):
    return subprocess.run(["halyard", "run", "-n", "2", *options, "--", python, "p.py", *map(str, words)], cwd=top, env={**ENV, **variables},
                          stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=300)
put("conf.py", "band = 0")
put("p.py", r'''
import collections, os, sys, types, numpy as np, halyard
way, iterations, directory = sys.argv[1], int(sys.argv[2]), sys.argv[3]
halyard.init(resilient=True)
shots = halyard.Shots(2, directory=directory, interval_steps=1, description="x")
small, large, space, queue = {}, {f"p{i}": i for i in range(20)}, types.SimpleNamespace(), collections.deque(maxlen=1)
def gradient(k, m, band): return band * (m - band - k)
def control(k, m): return gradient(k, m, small["band"])
def large_dict(k, m): large["shot"] = k; return gradient(k, m, large["band"])
def new_attribute(k, m): return gradient(k, m, getattr(space, "band", 1.))
def deque(k, m): return gradient(k, m, queue[0])
def local_import(k, m):
    import conf
    return gradient(k, m, conf.band)
def sparse_filter(k, m): return gradient(k, m, matrix @ np.ones(1))
def devito(k, m):
    u.data[:] = 0
    operator.apply(time_M=18, src=src)
    return m - float(u.data[1, 10, 10]) - k
if way == "sparse_filter":
    import scipy.sparse
    matrix = scipy.sparse.csr_matrix(np.ones((1, 1)))
if way == "devito":
    from devito import Eq, Grid, Operator, SparseTimeFunction, TimeFunction, configuration
    configuration["log-level"] = "ERROR"
    grid = Grid(shape=(21, 21), extent=(20, 20))
    u, src = TimeFunction(name="u", grid=grid, space_order=2), SparseTimeFunction(name="src", grid=grid, npoint=1, nt=20)
    src.coordinates.data[:] = 10
    operator = Operator([Eq(u.forward, u + .2 * u.laplace)] + src.inject(field=u.forward, expr=src))
def work():
    import conf
    m = np.zeros(1)
    for band in (1., 2.):
        small["band"] = large["band"] = conf.band = band
        queue.append(band)
        if band > 1: space.band = band
        if way == "sparse_filter": matrix.data[:] = band
        if way == "devito": src.data[:, 0] = np.sin(.1 * band * np.arange(20))
        for _ in range(iterations): m = m - .03 * shots.sum(globals()[way], m)
    if halyard.rank() == 0: print(m)
shots.run(work)
halyard.finalize()
''')
ways = ["control"] if CONTROL else sys.argv[1:] or ["large_dict", "new_attribute", "deque", "local_import", "sparse_filter"] + ["devito"] * ("DEVITO_PYTHON" in ENV)
is_bad = False
for way in ways:
    python = ENV["DEVITO_PYTHON"] if way == "devito" else sys.executable
    right, first, later = (job(way, count, way + folder, python=python) for count, folder in ((7, "-a"), (5, "-b"), (7, "-b")))
    assert right.returncode == first.returncode == 0, right.stderr + first.stderr
    print(f"{way}: status {later.returncode}, {later.stdout.strip()} for {right.stdout.strip()}")
    is_bad |= later.returncode == 0 and later.stdout != right.stdout
sys.exit(int(is_bad))
