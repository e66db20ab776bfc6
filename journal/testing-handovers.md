# Testing handovers

**The problem.** The design of epochs had been checked on paper only. The simulator assumed in many places that a
validator is its index, and that there is one committee. A handover lasts about half a second, so a fault at a
random time seldom hits the step that matters.

## What was chosen

**Numbers outside, indices inside.** Hosts, clients and faults name a validator by a number that never changes. One small
type, `Roster`, translates at the edge of a process. We did not give numbers a type of their own, which would have touched
every file of the simulator. The price is that the compiler cannot tell the two apart.

**Handovers on top of the old seeds.** A seed draws its changes from a random stream of its own, after its other faults. So
the seeds without handovers draw what they drew before, and the old tests keep their meaning.

**Faults that wait for a step.** Such a fault strikes within two syncs of its victim's step. The planted bugs
`handover-signed-before-sync` and `no-fence-in-first-round` each need a kill within milliseconds of one message. They were
caught at seeds 23 and 6. We did not measure how many seeds faults at random times would take.

**Operators that look at the log, and not at receipts.** They submit whatever the state does not show yet. A lost entry, a
crash and a repeat then need no code of their own. They also judge liveness: a change that could be made must be made
within 40 s. That check, and not the gap between receipts, is what reported the first and the third bug below.

**The same f places.** Lies and lost disks follow a place in the committee, from a leaver to the newcomer that replaces it.
The committee never shrinks below the founders' 3f+1. This keeps every committee within its f without a count at run time. It
also means that no seed has more faults after the committee has grown than before.

## What it found

All three are in [the register](bugs/register.md). None broke safety.

| bug | how often |
|---|---|
| An epoch stalled for ever if its first election failed after a vote | 4 of the first 60 seeds |
| Lowering the limit on deadlines stalled transfers in flight, for up to 43 s | 5 of 200 |
| A rolled-back validator sealed a batch too early in a new epoch, and was muted for 60 s | 1 of about 1,500 |

For the second, the better fix is to honour the old limit for one more period. The next committee would have to know
that limit, which changes the handover's format in three SDKs. We refuse such an amendment instead. So the limit can never be
lowered again, and a network should raise it with care.

The fix for the third removes the handover's part in it. A rolled-back validator that catches up within a second of a heavy batch could still be
muted. It counts among the f, we said, and no seed had shown it. The first whole campaign then showed it twice.

## The four seeds that failed

Four of 21,500 seeds failed at f11a3f6, from three bugs. None of the three was in the rules for handovers. The operators' check
found two of them only because it asks that *every* validator works, where payments need just a quorum.

**Damage that a restart forgot.** Our guess was to store one flag. That would not have mended the seed: its validator had also joined from a
snapshot, and the scrub began above the join's gap while the lost batch lay below it. So the scrub now waits for the fill, and the note
names a height, because the newest blocks may be days away from the damage by then. The note is an empty file. A record in the log could
be lost with the damage that it reports, and needs more room on a full disk. Two of our three new tests first passed on the old code:
one checked batches where the damage had hit a block, and in the other the fill happened to read the lost block.

**The forgetful author.** We weighed four ways, on paper, and built the last.

| way | against it |
|---|---|
| After a start, wait as long as the heaviest batch takes to pay off | 0.6 s at the target for plain transfers, but one governance entry may weigh more, so seconds. It misses a clock that went back. |
| Forgive the first offence | Every flooder gets a second megabyte through, which [we had worked to stop](floods.md#the-first-batch). |
| Store a batch before pushing it | It puts a sync before every push, and does not help after a rollback. |
| Count afresh on each connection | A flooder can reconnect to avoid the ban. But it could already, by dating its batches out of order, and the cap by arrival still holds it. |

That fix needs the news of a connection to come before its first batch. Real links promised that only after a handover, and we made them always do it. We forgot the
simulator's links, and seed 12497 of the next campaign failed in the old way.

**The slow newcomer.** We had looked for a delay of 2.7 s, and there was none: it was a queue. Counting its requests by peer showed the cause at once.
From second 32 to second 50 all 225 went to one member, and none to the other three. This was not special to the seed. Any guest
would lose its sources one by one, and at the target one member's serving budget (64 MB/s) is less than the log's growth (83 MB/s).

**The campaign was slow for a reason.** A seed took 2.5 s of CPU where the script expected 0.5 s. A profile put 60% of that in the store, which read, checked and decoded a
page of 256 index entries for every look-up. Each run of the index now keeps its last eight pages. Twelve seeds took 30.6 s before and 10.9 s after, once each, on a busy machine.

**Seeds that nearly failed.** We then traced the longest gaps among the seeds that had held. One was the simulator's fault: a health check went on waiting
for 10 s after its connection had been reset, which a real one cannot do. The others were [a real bug](bugs/register.md#validators-that-differed-on-the-barred-leader-lost-election-after-election).
A restarted leader did not know that it was barred, and split five elections in a row.

Our first fix (f904c23) added a rule: a leader that has been away bars itself. Half an hour later seed 15973 had a gap of 7.9 s, in which *all three*
honest validators had barred themselves, one of them by the new rule. The old rule was what was wrong. It let a judgement on which validators can differ decide
every election for 10 s. Now the bar lasts for one election, and the new rule and a constant are gone. We feared that liars would gain by that.
We ran five attacks on elections with 4 and 10 validators, 300 seeds each, before and after. The counts of gaps by whole seconds were the same in all ten. The longest gap went from 4.82 to 4.94 s.

**A sibling that we saw and left.** While tracing the slow newcomer we noticed that a busy peer also beats an idle one in backoff, and judged that rare. A fresh seed, 1001171,
then failed in just that way. We only moved C4's threshold from over half to half, which matters with four members. Asking a peer in backoff whenever the others are busy
would do more, but gives silent liars a timeout each time. We did not measure it.

## Twelve seeds with 100 validators

The first campaign that drew handovers with 100 validators had 12 stuck changes in 1,000 seeds, at 25dc094. We expected two or three causes, because some reports
listed members whose new keys were not in force. There was one, and it was in the simulator. The report's `None` meant that no amendment was pending: none had been accepted.
The simulator shrinks batches to 8 KiB. The signatures of 67 members take 6.4 kB of that, so an amendment that replaces more than three members
does not fit, and validators refuse it, as they should. Our first guess was the rate cap, which such a heavy entry exhausts for many seconds. That did not stop any change.

| way | against it |
|---|---|
| Give such a change up as impossible | It is possible, and no large amendment would ever be tested. |
| Replace three members at a time | No large amendment would be tested either, and a seed could need over 30 handovers. |
| Give all seeds with handovers larger batches | It changes the course of every such seed, so the twelve would prove nothing. |
| The operators raise the limit first, as real ones would | One more handover in these seeds. We built this one. |

These seeds now replace up to 33 members in one amendment. The report also says so when an amendment was never accepted.
A real genesis can set batches that small too. [The limits](../docs/governance.md#limits) now warn of it.

**What the slow newcomers had in common.** At 25dc094, seeds 8980 and 13910 failed in the same way, so we stopped mending the choice of peers and counted bytes.
Both had a liar that fills the log with junk parcels. A guest gets no pushes, yet it fetched within the limits of a member, who gets nearly everything by push. In seed 8980 its
64 KiB of requests were always in use, and it gained 0.08 s a second. In seed 13910 two slow members held all of those bytes, and the other two were nearly idle.
The table gives the seconds that each seed's last change took, from one run each.

| a guest | 8980 | 13910 | 1001171 |
|---|--:|--:|--:|
| as it was | stuck | stuck | over 20 |
| asks idle members in backoff | stuck | stuck | 12 |
| allows for a backlog's wait | stuck | stuck | 8.25 |
| asks for more at once, and asks idle members | 4 | stuck | 7.25 |
| asks for more at once, and allows for the wait (**chosen**, 38f249b) | 4 | 6.5 | 7.75 |
| all three | 3.5 | 9.5 | 7.75 |

Asking for more was not enough: queues at the members grew past the short timeout, and the guest asked twice. Asking members in backoff, our earlier guess, added nothing, so we left it out.

We could not show that the whole tail is gone, because it is too rare. In seeds 0 to 999 the 1,433 amendments took 1.75 s at the median, 9.0 s at p99 and 11.5 s at most.
After the fix they took 1.75, 8.25 and 10.0 s. The two slow ones that we traced had waited for partitions to end. In 41 seeds with junk parcels and two newcomers forced in, neither version was stuck, and the new one
was about 0.2 s slower on average. We do not know why. Several guests still share one serving budget, so enough of them under a full log would fall behind.

**The tail was not gone.** At 3eb698f all 21,500 seeds with handovers held, but two of the other drawn seeds were stuck in the same way. Our first guess was the longer wait that we had just given to guests.
Our second was that `join_lead_s`, which the simulator shrinks, made the newcomer restart too soon. We tried each once, to find the cause:

| trial | 5 validators, 6822 | 7 validators, 20949 | 8980 | 13910 |
|---|---|---|---|---|
| none | stuck | stuck | holds | holds |
| no longer wait for guests | stuck | stuck | holds | holds |
| `join_lead_s` of 60 | stuck | holds | holds | stuck |

So the first guess was wrong, and the second explains one seed. We kept neither change, and [the bug stayed open](bugs/epochs-2-newcomers-never-catch-up.md).

## What we got wrong

- **The first `replay-old-epoch` was too eager.** It repeated everything that it had heard, also other validators' votes. It then missed the planted bug
  `old-epoch-counts` in 200 seeds. We think that a vote under another's name got it banned before its old proofs were looked at. It now
  repeats only its own messages, and proofs that anyone may pass on, and the bug is caught at seed 10.
- **`junk-parcels` divided by the number of liars in the committee,** which is zero once the only liar has been voted out. Four seeds failed
  as "spins on its timer", through the liar's fault and not the validator's.
- **`scripts/planted-bugs` had stopped building** when the simulator began to use the SDK, and its `--check` could not see that.
- **`peers.addresses` could redirect only founders,** so the lab's relays could not have cut off a newcomer. It now takes a member's name.

## What is not tested here

- No liar in the simulator holds a quorum, or f+1, of *retired* keys. The SDKs' and the validator's own tests do that.
- The simulator has no second protocol version, no reset of an issuer's keys, and no thief who runs a stolen old key. It adds a currency, but no client pays in it.
- Simulated hosts learn of handovers from anyone they can reach. The real greetings and seeds run only on real processes.
- About one seed in five gives a change up, because a fault that never ends makes it impossible. With four members, one that is down for good
  blocks the replacement of any other.

The figures are in `git show 57083689:results/handovers/README.md`.
