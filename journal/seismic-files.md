# The seismic example's files

## The problem

Users copy the example, and a new user's trial found that it could give a wrong answer with status 0. A 40x20x40 cube with its inline numbers at byte 9 ran as one long
section, feet were taken for metres, and hosts with different copies of the model gave a third checksum. It could also destroy its own input.

## Reading SEG-Y

| Option | Why not, or why |
|---|---|
| Guess the line numbers from the likeliest header bytes | A wrong guess is a wrong answer, and is silent. |
| Demand every option | Standard files would need five options. |
| **Believe the standard's fields, and refuse a file that has evidence against them** | A standard file needs nothing, and each refusal names the option that settles it. |

A file that reads as a single line is searched for any header word that repeats evenly, as a volume's line numbers do. A real 2-D line can have such a word, and then needs `--section`.
The traces are placed by their line numbers through a table, so no sort order needs detecting.

A depth file's sample interval has no agreed unit. Up to 100 is taken as whole metres or feet, and from 1,000 as thousandths. A model in two-way time has the same binary headers as one in depth,
so it is [refused on weaker signs](bugs/seismic-model-in-time.md). The first line of output shows the spacing that was understood.

## Comparing the hosts' copies

A digest of the speeds and the options is compared over the job at the start, and over the shot after each recovery. That leaves one case: a shot whose members have all been replaced agrees
with itself. It then reads another shot's digest. That is the only time that it contacts another shot, so shots otherwise stay apart. If a job has one shot and loses every rank at once, only a
checkpoint directory can tell that the model has changed.

## Cells that are not cubes

Weights for two axes add eight multiplications to the stencil. One rank took 3.4 s with them and 3.0 s without, in one run each on a busy machine. The loop is now compiled twice, and cubic cells give the same bits as before.

## Output

libpng's simplified interface deletes a path that it fails to write, which is how a device was once removed. Both outputs are now encoded in memory, written under a temporary name, and renamed. Refusing every
existing file would break a second run and a recovery, which writes again. So each output names its maker in its first bytes, and only such a file is replaced unasked.

## What is refused

Convert a model in two-way time first. SEG-Y has no field for the domain, so **a file needs `--depth-spacing` unless it says that it is in depth.** It does so by the trace code 25 or 130, or by `DOMAIN: DEPTH` in its
textual header. "In depth", "depth model", "depth domain" and "converted to depth" count too, if the text speaks of time nowhere else.

SEG-Y is read up to revision 2.1, in either byte order, with extended text and trace header extensions. Trailer records, traces of varying length and other sample formats are refused by name. If an extension
holds the coordinates or the interval, give `--spacing` or `--depth-spacing`.

The cells must lie on one regular grid. A file is refused if a trace of its first line along x or y is more than a cell from its place, or if its traces differ in their sample interval or in
the depth of their first sample (byte 109). `--spacing` overrides the first, and `--depth-spacing` the others.

Lengths on the command line are always metres, and positions count from the model's first cell. A warning is printed if the
shortest wavelength, at 2.5 times the peak frequency, spans fewer than three cells.

The ranks compare digests of the model at every start. The migration knows traces by their path, size and date.
