# Going on after an accepted loss

**The problem.** `accept-loss` only reset a mark. The members then signed new blocks in the same epoch, in rounds and at heights that they had used before. So two sets of valid certificates existed, and whichever a validator saw first won.
Tests on real processes found that the order of starts [dropped archived payments](bugs/known-2-order-of-starts-drops-archived-payments.md), and that one late member [stopped](bugs/known-101-late-member-stops-the-quorum.md)
or [halted](bugs/members-3-returning-member-halts-the-network.md) all the others.

**The choice.** Three small rules, around the consensus and the handover that we already have:

1. **S11.** After the command, a validator signs nothing until *every* member has shown its certificates. Then no honest member holds an abandoned block at all.
2. **H11.** The operators may name members to go without. Those are neither heard nor spoken to in that epoch.
3. **G15.** Each validator declares its loss in the log, and that ends the epoch. In the next, no old certificate verifies, a folder with abandoned blocks stops its validator (H10),
   a mark from the abandoned rounds is out of date, and a void receipt cannot be renewed. Clients see an ordinary handover.

**A lost handover broke our first version.** The members then begin an epoch whose number and keys they have used before, so a late member's certificates verified again, and its next handover too.
From version 6, each message therefore ends with four bytes of the newest handover's hash. A greeting refuses a handover that is dated before the previous one. The late member then says `left out`.
That guards against accidents only. Before the new epoch, [greetings from that member are not believed](bugs/recovery-4-a-lost-handover-comes-back.md). It fails if the abandoned ledger's time was far ahead. So the manual still says to wipe such a member first.

**What else we weighed.** None of these was built.

| option | why not |
|---|---|
| The operators agree on a height, and pass it to the command. | It takes two rounds of commands, and a slip drops payments without a word. It also misses a block that is acked but only in voting logs. The validators can compare for themselves. |
| A made-up last block and a handover, without consensus. | Members that pick different blocks would each store an ending, and could not undo it. Replay and audits would need a block that nobody ordered. |
| Jump to far higher rounds, so that the new branch outranks the old. | Seals and signed results have no round, and they stop validators too (Z4, R4). It also changes the rules that the model checks. |
| Compare branches before a peer's certificate is taken. | A certificate above one's own height cannot be compared without fetching its chain, and a TC names no block. |
| A new field in the state of governance for the declarations. | It changes checkpoints, and the answer that clients decode. A key change that changes nothing already ends an epoch, and already limits how often one member can. |
| Give no receipt after a start until a quorum has answered. | A lone validator that is rebuilt from an archive must give its receipts (A3). So it withholds them only for 3 s, and while members shun it. That left [losses-1](bugs/losses-1-a-lone-member-gives-void-receipts.md), which [witnesses](witnesses.md) have closed. |

**Costs.**

- A recovery waits for every member, or needs `--without`. Before, any quorum went on.
- G15 needs protocol version 6. In an earlier one, a member stays left out until the members pass an amendment, and a liar can replay abandoned certificates until then.
- Four bytes in each message, after the first handover.
- One more handover, and one log entry for each member.
- A validator that reaches too few peers answers reads only 3 s after its start.
- Every member that has forgotten [must run the command](bugs/loss-1-a-member-answers-without-its-archive.md), or be left out.
