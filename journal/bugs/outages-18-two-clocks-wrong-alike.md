# outages-18: two machines whose clocks were wrong in the same way passed for one

**How it showed.** In the review of [outages-17](outages-17-a-note-from-another-machine.md), and then in a test of the `Timekeeper`. A folder moved between two machines whose clocks had never been set.
The second had run for a year, and the validator started half a year ahead of the ledger. A quorum that moved so would have dated its blocks then, for good.

**Cause.** A clock that was never set shows its machine's uptime. So both clocks agreed that the difference of the two uptimes had passed (T7).

**Fix.** The note names the kernel's boot id, and adds time only within that boot.

**Test.** `t7_nor_does_it_start_ahead_on_a_machine_whose_clock_is_wrong_in_the_same_way`, and the planted bug `start-trusts-another-machine`.

**Cost.** The note's name has a fourth number, and one without it is ignored. Where `/proc/sys/kernel/random/boot_id` cannot be read, every restart counts like a reboot (outages-15).

**Review.** A test now checks that the process reads the kernel's id. The shipped unit has no `ProcSubset`, which would hide it, and now says so. It was not run under systemd.
