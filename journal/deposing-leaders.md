# Deposing bad leaders, and only those

## The problem

A leader that keeps the lead for 30 s must be removed quickly if it dies, drags or censors. But a
timeout is a signed promise to vote no more in that round. With 33 validators down, one hasty
timeout stops the round for everyone; and the longer a round lasts, the more of them pile up.

## Complain first

So a validator that loses patience only *complains*, and goes on voting. It times out when f+1 have.
That costs one more one-way delay for each real failure. We considered requiring 2f+1 complaints,
which liars could not help along, but then a leader could stay by keeping one honest validator happy.

## What is timed

Two things: from passing a certificate to seeing it proposed, and from voting to seeing the commit.
Timing QCs would not do, since liars can complete a QC for a few validators and never for the rest.

Writing the rule turned up three ways in which it could misfire or be dodged, and each has a test:

- After a partition every author passes its whole backlog at once, and an honest leader cannot verify
  it all in time. So a leader owes each author only one certificate for each block.
- Liars could hand the lead to one another just before each deadline. So a handover restarts a
  certificate's time only once.
- Liars could give one honest validator a QC before it has voted. It would skip its vote, and the other
  66 would lack a quorum and blame an honest leader. So that validator relays the QC instead (L7).

## Recovery rounds

A recovery round first had one limit, 750 ms from the vote to the commit. Timing the QC and the
commit apart, at 450 ms each, lets a split vote be abandoned sooner. With
`sim --validators 16 --seeds 0..300 --situation leaders-split-votes`, the longest gap between receipts
in a run was, before (`e13e083`) and after (`31467de`):

| | p50 | p90 | p99 | worst |
|---|---|---|---|---|
| one limit | 1.62 s | 2.53 s | 4.01 s | 5.84 s |
| two | 1.58 s | 2.22 s | 3.02 s | 4.37 s |

The other situations at that commit, 300 seeds each, with the next five of 16 leaders faulty:

| they | p50 | p90 | p99 | worst |
|---|---|---|---|---|
| crash | 1.79 s | 2.72 s | 2.99 s | 4.56 s |
| stay silent | 1.93 s | 2.25 s | 2.45 s | 2.52 s |
| drag | 0.76 s | 1.59 s | 3.13 s | 3.67 s |
| censor | 2.15 s | 3.67 s | 6.01 s | 7.70 s |
| equivocate | 0.53 s | 0.65 s | 0.90 s | 1.88 s |

Censors are the worst, because a censor that wins the lottery gets its empty block committed and
only then shows what it is. These gaps include the time that clients spend at faulty validators.

## A wrong guess: the cap on waits

Waits grow with what a validator measures of its own checks, syncs and round trips. We capped them
at five times their base, thinking only of P6 after an outage. Then 100 validators were run on about
five cores, and made no receipt at all: each step took longer than the cap, so every round timed out.
A script with 1.2 s added to every check and sync stopped in the same way. The cap is now twelve
times for what is measured, which shrinks again by itself, and five times for blind backoff. A
network in which each check and sync takes over about two seconds can still stall.
