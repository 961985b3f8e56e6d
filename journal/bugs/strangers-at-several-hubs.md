# Strangers took all of a launcher's descriptors, and it could not replace a rank

**Found by:** not recorded.

**How it showed.** A launcher with `ulimit -Hn 1024` served two entries of `--rendezvous` and a backup hub. Silent connections to all three left it no descriptor, and a crashed rank used up its restarts on "Too many open files".

**Cause.** Each hub allowed strangers half of the launcher's spare descriptors.

**Fix.** The hubs of one launcher share that half.

**Test.** `launch.Intruders`.

**Cost.** With a low limit, a launcher that serves several hubs has room for fewer handshakes at once. Those that it drops call again.
