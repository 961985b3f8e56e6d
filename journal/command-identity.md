# When is saved work this command's own?

A job with no `description` resumed whatever a program of the same last name had saved. [Six scripts](bugs/another-commands-state.md) showed wrong results from that, most of them with no fault.

## The choice

A command is its program's resolved path, its arguments and its working directory. `src/base/command.h` compares two, for a shared directory, local disks and a survey alike. A `description` takes the place of the last two, and with one a file of the same contents is the same program.
`HALYARD_SAME_WORK=on` overrules a refusal. A job's own restart compares no commands, since a spare may find the program elsewhere.

| Option | Why it was not taken |
|---|---|
| Only a digest of the executable | A rebuilt program must resume |
| The words as typed | `./migrate` is another program in another folder, and `python3 -u ./main.py` is the same as `python3 main.py` |
| The working directory only if an argument is a relative path that exists | It was built first, for batch jobs that get a new scratch folder each time. But a program may read `input.dat` unasked, or add a suffix to its argument. |
| Any program of the same last name, if the descriptions are equal | `wave/main.py` and `heat/main.py` may both describe their work by the model's name |
| Resolving each argument that names a file | An output file exists the second time and not the first, so the same command would differ from itself |
| The contents of the files that the arguments name | They may be huge, and outputs change |
| Only the first member's command | It was built first, since arguments may hold the rank, and the number of ranks may change. But another member's input may change alone. |
| Starting afresh beside the other command's files | It hides a typing mistake until the work has been repeated |

An interpreter's own options and path are no part of a Python program's command. Its arguments come from `/proc`, since a program may take words out of `sys.argv`.

A survey's list is written before any task is done. Had it bound from then on, a mistyped command would have held the directory, so it binds only beside a done task or a checkpoint.

## What it changed in the files

A manifest gains the job, the command and a digest of the loops around the object. A part's preamble gains each rank's host. The list of done tasks gains the command. Each comes after the old fields,
and is read as zeros where it is missing, so files of format 3 resume on what they have.

## What it cost

Several of the project's own test programs, and the example in the manual's page on fields, resumed with other arguments. They now give a `description`, or say that it is the same work.
