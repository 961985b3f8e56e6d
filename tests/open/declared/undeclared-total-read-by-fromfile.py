#!/usr/bin/python3
"""Each step reads an image with numpy.fromfile and writes the sum over it. Repeated steps count twice, with status 0. CONTROL=1 kills nobody."""
from common import compare_unless_named, stepping

compare_unless_named(stepping('step or np.zeros(99).tofile("image"); file = open("image", "r+b"); '
                              'image = np.fromfile(file) + 1; file.seek(0); file.write(image.tobytes()); file.close()'), "8")
