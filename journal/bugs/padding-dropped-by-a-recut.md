# Padding was dropped by a resumption on other ranks

**Found by** a model tester of 3db911ab, whose part was `resume`. The script is `uniform-padding-is-dropped-on-other-ranks`.

**How it showed.** A boundary value that a program kept beyond its ghost cells went back to the set-up's, and the result was wrong.

**Cause.** Padding of one value was taken for no state, and each part was judged by itself.

**Fix.** The members agree on the one value of each entry's padding, and restore it. If the parts differ in it, the checkpoint is refused.

**Test.** `Recut.PaddingOfOneValueIsRestoredUnlessTheMembersDifferInIt`. `fields.FromFortran` gave each rank its own padding, and now gives all the same. The test of marked cells now expects the saved value in those outside the block, which are padding too. The script changes an argument, so it needs `HALYARD_SAME_WORK=on`.

**Cost.** Two more rounds of messages in such a resumption.
