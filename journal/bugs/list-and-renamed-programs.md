# `list` names a checkpoint that no job takes, and a rebuilt program starts afresh

**Found by** models, testing 37323776. Both are open, and lose nothing.

**`list-says-that-a-job-takes-a-rejected-later-loop`.** After `--resume-step` on a first loop, `list` says "a job takes this one" of a later loop's checkpoint, which the job leaves. The tools judge each object alone, and the files do not say which loop comes first.
In a shared directory the listing is right once a job has come to that loop, which leaves a note. Untried: record each object's place in the program's order. The test is `known_bug.list_names_a_rejected_later_loop`.

**`renamed-and-rebuilt-program-starts-afresh`.** On local disks, a program with another name and the same arguments is refused only if it has the same bytes. Otherwise it warns and starts afresh, and the files stay.
To refuse always would keep any two programs with no arguments and no `name` off one disk. The test is `known_bug.renamed_and_rebuilt_program`.
