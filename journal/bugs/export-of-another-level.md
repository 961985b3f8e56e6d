# An export gave another time level

**Found by** a model tester of 3db911ab, whose part was `operator`, with `export-gives-another-time-level`.

**Cause.** The length of a `Levels` was taken from the arrays that are known as fields, which may be only one of them.

**Fix.** It is taken from all the entries. If the step's level is no field, the export is refused, and lists those that are.

**Test.** `fields.ExportedLevels`. **Cost.** None.
