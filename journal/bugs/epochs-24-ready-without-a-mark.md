# epochs-24: a validator that had lost its mark said "ready" before it had a new one

**How it showed.** On four real nodes. One came back on a new machine, and said `ready`. It was restarted at once, and one other was stopped. The network then stood still until that other was back.
So did it for good if a second mark was lost in that moment, although the operators had waited for `/ready` and `/whole` in between. The old test waited for the mark's bytes, and so hid this.

**Cause.** A validator was ready once it had executed a block from above its fence. The new mark was written only with its next signature, up to an idle interval later. Until then each start meant S8 again.

**Fix.** It counts as rejoined only when a voting record that renews the mark has been synced. `/ready`, `/whole`, turns and declarations all follow from that.

**Tests.** `s8_a_validator_on_a_new_machine_waits_for_a_quorum_of_the_others_and_then_has_a_mark_again`, without that wait. The simulator now reports every member that is ready without a mark,
which three of its `forgetting` tests did. The planted bug is `ready-without-a-mark`.

**Cost.** Such a validator is ready one vote later: at most 2 s in an idle network.
