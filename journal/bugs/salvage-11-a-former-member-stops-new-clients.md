# salvage-11: a former member stops new clients

**Found by** a test of recovery from outside, on real processes.

**How it shows.** A lost handover had removed a member, which keeps running. Each new client hears two valid handovers for one epoch, and stops. This is a part of loss-4.

**Cause.** A former member gives its handovers without witnesses, since nobody answers it (H11).

**Fix (H11).** Twice a second, a former member greets a present one as if it lacked one of its handovers, and compares what it gets. No message is new. A valid rival that counts more losses ends its exemption, so it answers "behind", and its log says why.

Clients could prefer the handover that counts more losses instead. But retired keys could then forge one that wins. Here they can only silence a former member.

That left a second after the recovery, and after each start. Two more steps close those:

- It doubts its handovers for 3 s after a start, and after a member has shown fewer, unless a member confirms the newest. Members that go on without it show fewer for 9 s before there is a rival.
- It notes a rival in its data folder.

**Left, and no fix is safe.** A former member that has reached no member since the loss gives the lost handover. It sees just what it would see if the handover stood and a firewall kept it from the members' peer ports. There it may be an idle client's only way to them.

**Test.** `h11_a_member_that_a_lost_handover_has_removed_does_not_hand_that_out`, which again checks at once. Its last step is marked, for what is left.

**Cost.** A guest or a former member fetches two handovers a second. A former member answers for its handovers up to 3 s later after a start, or while a member lags by an epoch.
