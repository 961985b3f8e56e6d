#!/usr/bin/python3
"""Steps set their places in a numpy.memmap. A restart gives 65, of which a calm run does not warn. CONTROL=1 writes through a file object."""
from common import CONTROL, run, stepping, verdict

program = stepping('file.seek(step); file.write(b"x")' if CONTROL else "traces[step] = 1",
                   'file = open("traces", "w+b")' if CONTROL else 'traces = np.memmap("traces", mode="w+", shape=12)')
calm, killed = run("calm", program), run("killed", program, KILL="8")
verdict(2 if calm[0] or killed[0] != 65 else int("warning" not in calm[2]))
