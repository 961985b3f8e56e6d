# Another user's status page could crash root's tools or a launcher, and write to the terminal

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** `forged-page-corrupts-top` made `top` index its table with a rank of the forger's choice. `forged-page-kills-launcher` truncated a page that a launcher had mapped.
`top-prints-escapes` put an escape sequence in a process's name.

**Cause.** Only answers from the network were checked. A local page was believed, read again after its check, and joined to a job by its id alone.

**Fix.** A page must be sealed against shrinking. Its fixed part is copied and then checked. It belongs to a job only if it has that job's secret and sizes. Every snapshot goes through `make_sound`,
which drops records that are out of range and replaces control characters. An awaited word is read only where the page's owner could read it.

A second attack found that the length of a wait, and the times in a forged launcher's answer, could still overflow a sum. They are now brought into range too, and an answer with more waits than a page holds is refused.

**Tests.** `inspect.Forgeries`, `ForgedAnswer` in `inspect`, and `status_page_fuzz`, which takes forged pages and answers through the reader into all that the tools print.

**Cost.** The tools pass over a job of more than 262,144 ranks, and show `?` for each byte of a program's name that is not ASCII.
