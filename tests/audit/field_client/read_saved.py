"""Reads a box of each field from a checkpoint, with no job, and prints it as client.py notes a state.

usage: read_saved.py DIRECTORY SEED"""
import json
import random
import sys

import halyard

from model import digest

draws, fields = random.Random(sys.argv[2]), {name: halyard.SavedField(sys.argv[1], name) for name in ("u", "image")}
box = [sorted(draws.sample(range(cells + 1), 2)) for cells in fields["u"].shape]
print(json.dumps({"step": fields["u"].step, "box": box,
                  "digests": {name: digest(field[tuple(slice(*ends) for ends in box)]) for name, field in fields.items()}}))
