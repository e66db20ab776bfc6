# known-27: retired keys deceive a client, or stop it

**Found by** reading the manual, where [epochs-9](../seals-and-old-receipts.md) had become an assumption and lost its marks.

**How it showed.** One present member showed a chain that a retired quorum had signed. A client that had long held the true chain stopped at its next refresh, and would not start again. An earlier try had missed this, since a refresh need not wait for the liar.

**Cause.** Anybody's rival of any handover counted (K6).

**Fix.** In all three SDKs, a member whose address comes from a handover can alone dispute only later ones. So the saved chain serves as a trusted handover, and stays fresh by itself.
Little is lost: a forger chooses the addresses in its own chain, and would list no honest one. Seeds and the user's own addresses still dispute anything, and so do f+1 members together, as after a handover that `accept-loss` has undone.

**Tests.** `k6_it_takes_more_than_f_members_to_dispute_the_handover_that_names_them`, and its like in `test_handovers.py` and `HandoverVectorsTest`.

**Cost.** None in time.

**What is still open.** A client that has yet to learn the handover that retired those keys can be deceived, if it hears nobody else, or stopped, if it hears both chains. Both are validly signed, so nothing that it holds tells them apart.
A count of who shows which would let whoever has taken over the old addresses deceive a client that now only stops. A [trusted handover](../../docs/spec/threat-model.md#retired-keys) tells them apart. A liar at an address that the user has given can stop a client too.
That cannot be ignored either: a client that has saved a forged chain hears the true one from just such an address, and sees the same.
`a_retired_quorum_does_not_deceive_a_client_that_starts_from_genesis` and `one_liar_with_a_retired_quorums_keys_does_not_stop_a_client_that_hears_the_true_chain` are marked.
No mark shows that a retired key is kept for as long as its archive is down.
