# `NewGroup.ThatTimesOutGivesItsAddressesBack` failed now and then

**Found by** the project's own tests.

**How it showed.** Once, under the address sanitizer: two addresses differed by 64 KiB.

**Cause.** The test took a halo object's inbox for the arena's lowest free address. Since [inboxes stay at one address](kept-halo-pointers.md), that is a private mapping, wherever the kernel puts it.
So the test was both flaky and blind.

**Fix.** It has moved to `tests/collective/unit`, where it compares the arena's free bytes, with the same calls and the same timeout. A second form keeps to the C API: it measures the arena by the longest strip that a halo object can have.

**Test.** Both forms of the test, which fail if such a group's block is kept out of use.

**Cost.** None.
