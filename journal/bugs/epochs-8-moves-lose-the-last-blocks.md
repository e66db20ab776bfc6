# epochs-8: members that moved to clean machines together left acked blocks on no member's disk

**How it showed.** Three of four members followed "When your validator keys are stolen or lost" within one `key_change_interval_ms`, while the fourth
was down. The last receipt was for block 135, no member had more than 133, and the network halted for good. With all four moving it needed no fault.

**Cause.** An amendment needs a quorum that stays with the whole history (G10). Key changes had no such condition, and a clean machine is a guest, which trails.

**Fix.** G13. New keys are a *move*, unless the old key declares that they are on the same data folder. Moves take effect oldest first, and only while a quorum
neither moves nor is refilling. Moved members, newcomers and excused members count as refilling until they declare their history whole in a later epoch.

We closed two siblings. A move could take effect with an amendment whose G10 had counted the old machine: now it waits for a handover of its own.
A clean machine could declare its member ready for an amendment, although the old machine might keep the seat, or the other way round: now only the seated key counts,
and a move voids the declaration.

**Tests.** `governance::moves` in the ledger's tests, such as `g13_members_move_oldest_first_and_each_only_once_the_last_has_refilled`.

**Cost.** One member of four moves in each interval, and the next waits for its refill. f members that never declare themselves whole hold up all moves until they are removed.
A network of one cannot move a member. The governance state in snapshots and in `GET /v1/governance` changed: `ready_since` replaces `is_ready`.

**Not done.** Replaced keys do not stay on as guests. They may be a thief's, and with G13 nobody needs their blocks.

**Review.** It found epochs-10 and epochs-11. One old test required the old key's declaration to be refused, which G13 now needs. Its successor is as strict about what matters:
that declaration ends no epoch, even after the interval, and another member's key is refused. The helpers that declare with both keys do what a node does.

G13 has three planted bugs, and the random mixes find each.

**A later review,** by reading only, found no way around G10 and G13. After an amendment that raises f, all who hold the last blocks may be fewer than the new f+1. If they crash, the rest wait for one of them.
Those are still catching up, so more than f are then faulty. To sign the handover later would only move that wait into the old epoch. It is now among [the limits](../../docs/spec/epochs.md#limits).
