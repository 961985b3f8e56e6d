#!/usr/bin/python3
"""No fault. Every trace of a SEG-Y model says that it begins 200 m deep (byte 109). The image of halyard-rtm should say so too, or
the job be refused. With CONTROL=1 the model begins at 0."""
import struct
from common import CONTROL, run, sandbox, verdict

sandbox()

depth, binary = 0 if CONTROL else 200, bytearray(400)
for place, value in (16, 10), (20, 30), (24, 5), (54, 1):
    struct.pack_into(">h", binary, place, value)
with open("model.sgy", "wb") as file:
    file.write("C 1 DOMAIN: DEPTH".ljust(3200).encode("cp037") + binary)
    for x in range(60):
        head = bytearray(240)
        for place, form, value in ((28, "h", 25), (70, "h", 1), (108, "h", depth), (114, "h", 30), (116, "h", 10), (180, "i", 10 * x),
                                   (188, "i", 1), (192, "i", x + 1)):
            struct.pack_into(">" + form, head, place, value)
        file.write(head + struct.pack(">30f", *[2000 + 1000 * (z > 15) for z in range(30)]))

status, output = run("halyard run -n 1 --restarts 2 -- halyard-rtm --model model.sgy --shots 1 --segy image.sgy")
if status:
    verdict(*((0, "the model is refused") if "109" in output else (2, "the job failed otherwise")))
with open("image.sgy", "rb") as file:
    (written,) = struct.unpack_from(">h", file.read(), 3600 + 108)
verdict(int(written != depth), f"the model begins at {depth} m, and the image at {written} m")
