"""A job of two, whose rank 0 becomes the Fortran program that the argument names."""
import os
import sys

import numpy as np

import halyard

if os.environ["HALYARD_RANK"] == "0":
    os.execv(sys.argv[1], sys.argv[1:])
halyard.init()
for tag, dtype in enumerate(["int32", "uint8", "float32", "uint32", "int64", ">i4"]):
    numbers = np.zeros(2, "int32")
    try:
        halyard.Group([0, 1], tag).broadcast(numbers.view(dtype))
        assert tag < 2 and numbers.tolist() == [7, -8], f"integers were taken for {dtype}"
    except halyard.Mismatch:
        assert tag >= 2 and not numbers.any(), dtype
halyard.finalize()
