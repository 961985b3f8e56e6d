# A program that is called by a link of another name does not resume

**Found by** a model tester of the fixes to 3db911ab, whose part was the tools. The script is `program-called-by-a-link-does-not-resume`.

**How it shows.** Saved as `heat.py` and started as `current.py`, a link to it, a job starts afresh on local disks, with a remark. A shared directory refuses it. The files stay.

**Why it stays.** One file may be several programs, which go by the name that they are called by. If `adjoint` is a link to `forward`, it would restore the other's state, and give a wrong result with status 0.
Nothing tells that from the script's case. The manual had left the name out, and now has it. Call the program by its old name, or give the option `program`.

**Test.** A case of `checkpoint.SameWork` runs such a pair of programs, and resumes the first afterwards.
