# Showing operators a slow member

## The problem

In a trial, one signer was frozen for 90% of the time. Every console said "5 / 5 healthy", and no alert fired.
The console judged a peer by the newest block that it had voted for or seen certified. A validator with a frozen signer still sees certificates, and names them in its pongs.

## The options

| measure | why not |
|---|---|
| how often it is among a certificate's signers | Each validator makes its own certificates, from the first quorum of votes. Healthy members that are far away are in none. With a third down the slowest member is in all of them. |
| whether its vote came before the block was final | The same: a bare quorum waits for its slowest member. |
| the delay that it tells (L11) | That covers batches and not the signer. It is also the member's own word. |
| **whether its vote came soon after the block** | kept |

A block's way by another member is at most one round trip to that member longer than its way here. So a vote is in time within that round trip and 250 ms, wherever the member is.
A member is slow if under half of its last 100 votes were. We chose half because a member misses a few blocks after each start, and an idle network makes only one block a second.

A signer that is frozen for less than half of the time stays under that limit. So its own validator has a second alert, on the mean time for a signature.

The core thread counts, and publishes the result once a second. With a shared lock, a flood of status calls on a thread of low priority could have held up the core.

## The release

It is a message of its own, with four numbers and no text. Earlier releases would count an unknown message as malformed and raise an alert, so it is sent only from protocol version 7.
During an upgrade from version 6, `tidewater status` still shows who has the new release, since it asks each member.

## What it misses

A slow *leader* votes in time, since its vote leaves with its block. We froze one of five idle validators for 1.2 s in every 1.4. It had the lead at the end, and showed 59%, against 95 to 100% for the others.

A test stops a signer for good. We did not freeze only a signer in turns, or look at the figures on a wide-area network.
