# salvage-11: a former member stops new clients

**Found by** a test of recovery from outside, on real processes.

**How it shows.** A lost handover had removed a member, which keeps running. Each new client hears two valid handovers for one epoch, and stops. This is a part of loss-4.

**Cause.** A former member gives its handovers without witnesses, since nobody answers it (H11).

**Fix (H11).** Twice a second, a former member greets a present one as if it lacked one of its handovers, and compares what it gets. No message is new. A valid rival that counts more losses ends its exemption, so it answers "behind", and its log says why.

Clients could prefer the handover that counts more losses instead. But retired keys could then forge one that wins. Here they can only silence a former member.

**Left.** It gives the lost handover until it has reached a member that has the new one, also after each restart. That takes about a second.

**Test.** `h11_a_member_that_a_lost_handover_has_removed_does_not_hand_that_out`. Its last step is marked, for what is left.

**Cost.** A guest or a former member fetches two handovers a second.
