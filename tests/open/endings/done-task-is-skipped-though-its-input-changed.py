#!/usr/bin/python3
"""A survey declares its model with `--input`, and each task its own shot's data with `add_input`. Task 2 fails, as its data is bad.
The user corrects that file and task 0's too, and submits the survey again. No fault is needed.

A survey resumes only from the same declared inputs (docs/checkpoints.md, docs/tasks.md), so it should be refused, run task 0 again,
or at least say that it has not checked. With CONTROL=1 task 0's data is right from the start."""
import time
from common import CONTROL, PYTHON, read, run, sandbox, verdict, write

sandbox()
write("shot.py", '''
import os
import numpy as np
import halyard

halyard.init(resilient=True)
task, image = os.environ["HALYARD_TASK"], np.zeros(1)
data = float(open(f"shot-{task}.txt").read()) * float(open("model.txt").read())
checkpoint = halyard.Checkpoint({"image": image}, interval_steps=5)
checkpoint.add_input(f"shot-{task}.txt")


def migrate(first):
    for step in range(first, 10):
        checkpoint.step(step)
        image[0] += data
    with open(f"image-{task}", "w") as file:
        file.write(str(image[0]))


checkpoint.run(migrate)
halyard.finalize()
''')
for name, text in (("model", "1"), ("shot-0", "1" if CONTROL else "-999"), ("shot-1", "1"), ("shot-2", "garbled")):
    write(name + ".txt", text)
time.sleep(0.1)
command = ["halyard", "run", "-n", 1, "--tasks", 3, "--ranks-per-task", 1, "--checkpoint-dir", "saved", "--input", "model.txt", "--", PYTHON, "shot.py"]
if run(*command)[0] != 1 or not read("image-0"):
    verdict(2, "the first survey did not fail in its last task alone")
for name in ["shot-2.txt"] + ["shot-0.txt"] * (not CONTROL):
    write(name, "1")
time.sleep(0.1)
status, output = run(*command)
remarks = [line for line in output.splitlines() if not line.startswith("halyard: tasks:")]
if status == 0 and read("image-0") != "10.0" and not remarks:
    verdict(1, f"status 0 and no word, but task 0's image is {read('image-0')}, of data that has since changed")
verdict(0, "the images are of the present data, or the job has spoken up")
