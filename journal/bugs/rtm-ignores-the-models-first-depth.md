# `halyard-rtm` dropped a model's first depth

**Found by** a model that tested 04cf411e as a user. All traces of a model said that they begin 200 m deep (byte 109). The image said 0, and the sources were placed 200 m too deep in the rock, with no word.

**Cause.** The reader compared the traces' values, and then dropped them.

**Fix.** The model keeps that depth. Sources and receivers are placed by it, so one above the model is refused, and the image states it. Traces of `halyard-seismic` still count from the first cell, and `--depth-spacing` overrides the header as before.
A volume with coordinates only along x now warns that it assumes the spacing along y.

**Tests.** [`rtm-ignores-the-models-first-depth`](../../tests/open/languages/rtm-ignores-the-models-first-depth.py), and `migration.OwnData`, which finds a reflector at its depth in a model that begins above the datum. **Cost.** None.
