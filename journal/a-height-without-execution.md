# A height without execution

**The problem.** A confirmed read has two steps: the present height from a quorum, and then f+1 signatures at that height. A member that puts execution off (D22) refused both. With f down, that stopped every balance and every payment under a reference ([brink-1](bugs/brink-1-slow-member-stops-reads-and-references.md)).

## Options

We built only the last. The others lost on paper.

| option | why not |
|---|---|
| Put nothing off unless the others that keep up are a quorum | It takes D22 away just when it is needed. |
| Clients go on with f+1 heights after a wait | It is safe, since the (f+1)th lowest of any answers covers an honest one. But every read pays that wait while a third is down. If honest members take longer, f liars and one quick honest member can make the read fail. It also needs three SDKs, and leaves released clients as they are. |
| A new call that asks only for a height | Released clients would not use it. |
| **The lagging member answers the call that clients already make** | They all ask for the balance of the all-zero wallet. No order can name that wallet, so its balance is known without execution. |

## The trap

Our first design answered with the newest committed block, once a quorum's answers to the poll were at or below it. That can be stale. Only execution shows which block ends an epoch, and the old committee goes on ordering beyond it (H1).
So a member that has not executed the last block could name a height just after it, while the next committee had acked fifty blocks more. With f liars that name the same, a client would confirm an old balance.

| repair | what is wrong with it |
|---|---|
| Members that have executed the last block answer no poll | One that has signed the handover and restarts answers again, until it has executed that block again. Witnesses (H11) need those answers too. |
| No answer after a start until the own log is executed | With f down, one restart would stop all polls. |
| f+1 members have signed results at a greater height | A share may be for a block that was abandoned, on a branch where the epoch did not end. |
| **f+1 members have signed the results of a greater block that is final here** | Nothing that we found. |

Nobody signs results beyond an epoch's last block. So the quorum's height lies before the end, and no later epoch had acked anything when the poll began. It needs no new message and no format.

## What is left

Blocks without transfers are not signed, so on an idle network a lagging member still says "behind". It puts nothing off there.
A poll used to stay open until its height was executed, so a member 20 s behind made one poll in 20 s. Now the poll ends, and its height waits in a queue.
The end of the log is believed from a quorum too, and that needs execution. It still waits for a lagging member while f are down ([brink-4](bugs/brink-4-the-end-of-the-log-needs-a-quorum.md)). We thought the same of the state of governance, but a test showed that it goes on.
