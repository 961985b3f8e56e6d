# The event log dropped lines in silence

**Found by** a model that read the code of 3db911ab. There is no script.

**How it showed.** A line that could not be written was lost with no word. A first fix warned once. But a pipe that was full for a moment still lost lines, the job's last lines went with no warning, and a line that was written in part ran into the next.

**Cause.** The writer never waited, and only the launcher's loop looked for losses.

**Fix.** The writer's thread waits for a pipe's reader, and ends a torn line. The launcher looks again once the log is closed. A full disk still costs lines, since it must not stop the job.

**Test.** Three cases of `launch.Delivery`.

**Cost.** A reader that has stopped holds the launcher's exit for up to 2 s. The warning can follow the launcher's last line.
