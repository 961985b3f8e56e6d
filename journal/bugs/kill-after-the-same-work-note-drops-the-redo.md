# A kill just after the `same-work-*` note keeps the permission and loses the `--redo`

**Found by** a model, testing 37323776.

**How it showed.** A survey on two hosts with `--input` is done. The user corrects task 1's data, and gives `HALYARD_SAME_WORK=on` and `--redo 1`. That job is killed between the note and the ledger's page (the script slows renames to 0.5 s with strace). The next job, with neither option, is not refused and redoes nothing: "2 done", status 0, no note, and the result of the old data. On one host it is refused. By reading, a disk that takes the empty note but not the page does the same with no kill.

**Cause.** `write_page` made the note durable before the page that has the redo.

**Fix.** A job with `--redo` writes no page until the record has dated that, and the note follows the page. A kill between the two leaves the older page too, so the next job is refused. It costs nothing.

**Test.** [`kill-after-the-same-work-note-drops-the-redo`](../../tests/open/disks/kill-after-the-same-work-note-drops-the-redo.py). It needs strace, so only a run by hand shows it. Before the fix it showed in 3 of 3 runs.
