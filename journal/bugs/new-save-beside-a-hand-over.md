# The save for a notice cost the checkpoint before it

**Found by** a model tester of 3db911ab, whose part was `launcher`.

**How it showed.** `notices-new-save-loses-the-old-checkpoint`: three of six hosts had notice, and neither the new save nor the hand-over of the old one ended in time.

**Cause.** The two shared the leavers' links.

**Fix.** A new save sends nothing while a host with notice has yet to hand over a saved checkpoint of that world. The notice bounds that wait.

**Test.** `sick.HandOver`.

**Cost.** If the notice has time for only one transfer, the steps since the saved checkpoint are repeated.
