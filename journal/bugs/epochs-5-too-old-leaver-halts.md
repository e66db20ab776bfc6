# epochs-5: a leaver whose build was too old exited with the only certified handover

**How it showed.** An amendment raised the version and removed a member that had not upgraded. One other member was faulty, and one share was lost.
The leaver alone got a quorum of shares, and exited. The others stayed one share short for ever.

**Cause.** The check of the version ended the process before the links had learnt of the handover, and ended every later start too.

**Fix.** A validator that is too old enters the epoch like any other, but with a machine that only refuses transfers. Its greetings spread the handover for as long
as it runs, and `/ready` says what to install. A validator also goes on repeating its share while it writes the handover, since a full disk silenced it in the same way.

**Tests.** `epochs::versions` (node), and `h2_the_share_is_still_repeated_while_the_disk_does_not_take_the_handover` (validator).
The old test required the process to exit. Its successor requires that no block of the new epoch is executed, at the handover and after a start.

**Cost.** Such a validator no longer exits, so it raises `TidewaterNotReady` and not `TidewaterDown`. `NodeError::TooOld` is gone.

**Review.** The old test demanded the very exit that was the bug. Its successor is as strict: it keeps the message, the second start and the vote after the upgrade.
