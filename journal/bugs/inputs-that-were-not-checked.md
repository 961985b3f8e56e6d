# A job resumed on inputs that had changed

**Found by** models, testing 37323776. All but the last gave a wrong result with status 0. [Former inputs](../former-inputs.md) has the options for the first three.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `input-of-a-finished-shot-is-never-checked`, `inner-loops-input-is-not-checked-once-passed` | A finished shot's data was corrected, and the old stack came back | Inputs passed only inwards | A part records the inputs of all the loops before it, and a new job reads them again |
| random histories | The same, for an earlier loop that had never saved | Nor did they pass to later loops | The same |
| `traded-inputs-pass-on-other-ranks` | Two folders were swapped, and the job resumed on three ranks | After a recut only a digest was compared, which knows an input by its last name | A path that both lists have must have the same contents |
| `finished-job-resumes-when-its-machines-are-spares` | A finished job resumed on an edited file | Each rank asked only its own host's disk for the mark | Every disk reports the mark with its files, and the record hands it to the ranks |
| `scripts-second-run-resumes-the-first` | A script's second run took up the first one's last step | Marks are written as the launcher ends | It also answers from those that it is to write for the script's earlier programs |
| `configmap-input-ends-the-job-when-a-pod-is-replaced` | An unchanged volume was said to have changed | The kubelet's hidden folder is named for the time of the mount | Beside a link `..data`, names that begin with two dots are left out |

**Tests.** `archive.rules.Inputs`, and `archive.rules.histories`.

**Cost.** A new job reads the finished loops' inputs, which must therefore still be there. A checkpoint of 0.3.0 that declared a Kubernetes volume needs `HALYARD_SAME_WORK` once, as it did after any new mount.
