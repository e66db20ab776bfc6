# No look-up without witnesses

## The problem

A member that was left out of an accepted loss, or restored from before one, holds blocks that have been undone. If it reached too few peers, it gave their receipts after 3 s
([losses-1](bugs/losses-1-a-lone-member-gives-void-receipts.md), [relapse-1](bugs/relapse-1-an-old-backup-without-peers.md)). Nothing that it has or hears tells that from an outage.
We had chosen to answer, because a lone archive must be readable. That made the rare case the default, and the default wrong.

## What we built

A validator tells of its log only while it knows that no quorum has gone on without it (H11).

- **A fresh commit shows that for free.** So a healthy or overloaded member sends nothing more, and no reader waits.
- **Otherwise a reader makes it ask,** with the question of C9, at most five times a second. Former releases answer that too. It takes answers from f+1 members, and they count for 6 s.
- The rule is in `validator`, and yields one time, `witnessed_until`. The node compares that with its clock at each read, so a core that has paused vouches for nothing. The former exemption for "caught up" never ran out.
- Every read goes through one function of the backend, which has the gate. So has admission's look-up of repeats. Its second look-up, for those who have waited long, had no gate at all.

| trap | what keeps it |
|---|---|
| Two restored members hear each other. | A member answers only after a commit that is newer than its start. That holds for its own answer too. |
| A left-out member learns of the new epoch, whose members then answer it. | Answers count only once its log has reached that epoch, where H10 stops a fork. |
| A guest holds undone blocks, and nobody has left it out. | It needs f+1 members, which must have come as far as it has. |
| A guest, or a member without its signer, takes a commit for new by its date. By a stopped clock, its own disk's are new. | Only a commit above the member's own fence counts. The others always ask. |
| An answer to an earlier process is still on its way. | Only questions of this process count. |

## What we rejected

- **Count any message,** as the former rule did. Two restored members greet each other.
- **Poll all the time.** It would spare the first reader of a stall one round trip. But 100 members would poll each other through every start and every stall, whether or not anybody reads.
- **A poll for every read.** No lease, but a round trip and a trip to each signer for every old receipt.
- **A rule of its own for handovers.** To accept a loss, operators must agree on the newest handover, and `governance status` fetches it from whichever members still run. Those may be few, and have no quorum.
  So at first handovers needed no witnesses, and a table of four cases said when to give them. A lone member then gave a lost one ([loss-4](bugs/loss-4-a-lost-handover-stops-clients.md)).
  Now they pass the same gate, the table is gone, and that one command asks for unwitnessed ones on purpose.

## What it costs

- No old receipts from a validator that hears fewer than f others, or while no quorum has run since a restart of all. That includes the recovery after `accept-loss`, which may yet undo them.
- None from a validator that is catching up through an ended epoch, or that left the committee over 60 s ago.
- A lease is no proof of the present. A member that is cut off gives receipts for up to 7 s more. They are void only if the operators stop the others, accept a loss and go on within that time.

## Wrong guess

We expected the price to be "fewer than f peers". Three tests of `--drop-incomplete` showed that it is wider: they read receipts while all four ran and recovered. They now start with `--alone` for that step.
