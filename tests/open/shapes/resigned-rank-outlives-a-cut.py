#!/usr/bin/python3
"""Three hosts with one Python rank each, and a spare. Rank 2 has a thread that writes the result. Its host is cut off, and its main thread raises an
exception 0.5 s later, as a failed read from a server would. The writer must have stopped before the new rank writes. CONTROL=1: no exception."""
import os
import time
from rig import CONTROL, Job, PYTHON, main, need, now, read, write

PROGRAM = r'''
import os, threading, time, halyard
halyard.init(resilient=True)
incarnation = halyard.incarnation()
def write_result():
    result = os.open("result", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    while True:
        os.write(result, f"{time.time()} {incarnation}\n".encode())
        time.sleep(0.01)
while halyard.rank() != 2:
    halyard.world.barrier()
threading.Thread(target=write_result).start()
while incarnation > 0 or not os.path.exists("server-is-gone"):
    time.sleep(0.01)
raise ConnectionError("no answer from the server")
'''


def scenario(folder):
    job = Job(folder, [PYTHON, write(f"{folder}/solve.py", PROGRAM)], 3, 3, HALYARD_IGNORE_FILES="result").start(spares=1)

    def lines():
        return [(float(t), int(inc)) for t, inc in map(str.split, read(f"{folder}/result").split("\n")[:-1])]

    need(lambda: len(lines()) > 200, 40, "the job did not start")
    need(lambda: lines()[-1][1] == 0, 0, "the job restarted by itself")
    job.network.cut_off([2])
    began = now()
    time.sleep(0.5)
    if not CONTROL:
        write(f"{folder}/server-is-gone")
    need(lambda: sum(inc > 0 for _, inc in lines()) > int(os.environ.get("LINES_NEW", 500)), 60, "no incarnation followed")
    job.show(lines=3)
    last_old, first_new = max(t for t, inc in lines() if inc == 0) - began, min(t for t, inc in lines() if inc > 0) - began
    return (last_old > first_new,
            f"the old rank wrote until {last_old:.2f} s after the cut, and the new one from {first_new:.2f} s; watched for {now() - began:.1f} s")


main(scenario)
