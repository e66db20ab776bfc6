# lots-2: the lab's check knew no loss block

**Found by** the first full run of the tests after protocol version 8.

**How it showed.** `the_check_follows_a_handover_that_no_plan_has_made` accepts a loss to get a handover. The check said that the log did not lead to it, and no payment of the load was acked.

**Cause.** The checker takes a loss block only if it is told that a loss was accepted, and the lab had no way to tell it. The load is signed beforehand by the machine's clock, while a loss puts the ledger's time a minute ahead.

**Fix.** `check --accepted-loss`. Without it a loss block stays a violation, and the test now asserts both. Its load starts 50 s later, with the longest deadline.

**A changed test.** It wanted a log that is longer than the acks, for the amendment that used to begin the epoch. A loss block is empty, so it now wants exactly the acks, and two epochs.

**What it shows.** Any program that counts deadlines from its own clock is refused for up to two minutes after a loss. The changelog says so.
