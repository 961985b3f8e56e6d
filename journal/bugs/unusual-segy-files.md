# The examples misread or replaced unusual SEG-Y files

**Found by** a model tester of 3db911ab, whose part was `tasks`. Each gave a wrong result, or lost a file, with status 0.

| Script | Cause | Fix |
|---|---|---|
| `ibm-floats-that-are-not-normalised-are-misread` | segyio's conversion | The fraction times its power of 16 |
| `rtm-cuts-every-shot-to-the-first-files-length` | The steps came from the first trace | They come from every trace of the first file, and the first of each other. A trace that ends later still is refused, unless `--steps` is given. |
| `rtm-scales-the-delay-by-a-free-field-of-revision-0` | The revision was not read | Byte 215 is ignored in revision 0. If it holds a power of ten there, the file is refused, since writers differ. |
| `rtm-image-gets-wrong-map-coordinates` | Centimetres overflowed 32 bits | The finest unit that fits, or a refusal |
| `rtm-takes-shots-from-far-outside-a-2d-model` | The distance from the line was dropped | If the model is on the map, a source that is farther aside than the model is deep is refused |
| `output-replaces-a-file-that-only-names-the-program` | Any mention in 80 bytes counted | Only the whole first line in EBCDIC, or the picture's own chunk |

**Tests.** `migration.OddHeaders` and `migration.ReplacedFiles`. **Cost.** Each task reads the first headers of every shot's file.
