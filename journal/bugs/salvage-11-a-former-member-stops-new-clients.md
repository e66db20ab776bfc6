# salvage-11: a former member stops new clients

**Found by** a test of recovery from outside, on real processes.

**How it shows.** A lost handover had removed a member, which keeps running. Each new client hears two valid handovers for one epoch, and stops. This is a part of loss-4.

**Cause.** A former member gives its handovers without witnesses, since nobody answers it (H11).

**Open.** Clients could prefer the handover that counts more losses. But retired keys could then forge one that wins, where today a client stops. The cure is for a former member to ask the committee that it knows, and to keep silent if f+1 name another handover.

**Test.** `h11_a_member_that_a_lost_handover_has_removed_does_not_hand_that_out`, marked as expected to fail.
