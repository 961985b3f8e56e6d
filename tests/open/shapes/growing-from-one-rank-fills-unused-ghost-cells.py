#!/usr/bin/python3
"""As resize-fills-unused-ghost-cells, but the job grows from one rank, whose checkpoint has no ghost cell inside the grid.
It must print a calm run's number, or keep its shape. With CONTROL=1 it is not resized."""
import ast
from rig import CONTROL, HERE, Job, PYTHON, main, need, read, write

SOURCE = ast.parse(read(f"{HERE}/resize-fills-unused-ghost-cells.py"))
PROGRAM = next(each.value.value for each in SOURCE.body if isinstance(each, ast.Assign))


def scenario(folder):
    job = Job(folder, [PYTHON, write(f"{folder}/hits.py", PROGRAM)], 1, 1, PACE=0.02).start()
    need(lambda: "under way" in job.output(), 40, "the job did not start")
    CONTROL or print(job.command("resize", "-n", 4)[1])
    status = job.wait(60)[0]
    result = [line for line in job.output().splitlines() if line.startswith("hits")][-1:]
    return (status, result) != (0, ["hits 188153"]), f"a calm run prints hits 188153, and this job {result} with status {status}"


main(scenario)
