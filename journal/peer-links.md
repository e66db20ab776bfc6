# Peer links: lanes, credit, and what a wake-up costs

## The problem

At the target a validator takes in 75 MB/s of batches and about 8,000 small messages a second, sends
as much, and has two cores for everything. A third of its peers may flood it, and anyone may knock
at its port.

## Shape, chosen without measuring the alternatives

- **A thread for each lane.** Broadcasting one batch is 7.5 MB of encryption. On a shared runtime a
  vote would wait for that. Handshakes have a fourth thread, so strangers cannot touch the others.
- **Credit that travels with the work.** Bounded channels between threads can deadlock, and a bound
  on the inbox alone says nothing about the checks and writes that a message goes on to cause. So a
  frame takes credit before it is read, and the credit rides along through the check to the sync.
  No thread ever blocks to put something in a queue.
- **Raw public keys, not certificates.** Genesis is the only authority; there is nothing to expire.
- **No socket buffer sizes.** We meant to ask for big ones. But `SO_RCVBUF` switches the kernel's own
  tuning off and is capped by `rmem_max`: on our machines at 4 MB, where the tuning goes to 32 MB.
- **A rate limit in the links** was not in the first draft, which trusted credit alone. Credit only
  holds back a flooder whose frames are slow to deal with. Dropping a batch over quota is quick, so
  he would still have had it received, decrypted and hashed at any rate he liked.

## Wake-ups, not bytes

We expected copies and encryption to be the cost, and had planned to move to rustls's unbuffered
interface. `crates/links/examples/cost.rs` plays the target's traffic against 99 peers on loopback
(Xeon with 32 vCPUs, shared with other work at a load of about 95; 5 s a row):

    cargo run --release -p tidewater-links --example cost -- 500 lull

| poll gap | the core is woken | batch lane | control lane | core | total cores |
|---|---|---|---|---|---|
| none | for each message | 0.11 | 0.32 | 0.11 | 0.54 |
| none | at a lull | 0.11 | 0.30 | 0.08 | 0.49 |
| 0.5 ms | for each message | 0.12 | 0.25 | 0.08 | 0.45 |
| **0.5 ms** | **at a lull** | 0.12 | 0.25 | 0.04 | **0.41** |
| 1 ms | at a lull | 0.12 | 0.22 | 0.02 | 0.36 |

The 150 MB/s cost 0.12 core; the 3 MB/s of votes cost nearly four times that. The stand-in core does
nothing but wake, at 14 µs a time. So the copies stayed, and instead a lane's thread now rests
between polls, and wakes the core once for all that it has read. A transfer's way crosses about
eight links, each with up to one gap at either end: 0.5 ms is a few milliseconds in 600. Committees
under ten get no gap, since they may answer in 20 ms. Of what remains on the control lane, 72% is
the kernel, much of it waking the receiving peer, which on a real network another machine pays.

The same reasoning spaces out the log's syncs. One costs 250 µs of CPU on a real disk (410 syncs
took 0.104 s in a run of 16 validators), which at a sync for each of 1,000 batches would be a quarter
of a core. They are now at least 5 ms apart at 100 validators. That saving is computed, not measured.

## Heartbeats

Only the control lane has one, and the other two share its fate. At first each connection beat on
its own timer and pinged every 2 s. An idle validator of 100 then used 2.9% of a core, 2.1 of that
on the control lane (0.6% in all with 4). Now all connections beat in step, and only a quiet peer is
pinged. That gave 2.6% and 1.6, though on a quieter machine: still over the 2% that we wanted. Half of
the messages that remain are ordering's own pings, on which the choice of leaders depends.

## What the first design missed

The repair lane had no rate, on the grounds that we ask for all that comes there. A liar does not
wait to be asked, and his 16 MB frames would have been decoded on the one thread that carries the
real answers. A fixed rate does not help: enough for one peer to serve a catch-up is too much from
33. Now each question *invites* its answer past a rate of 1 MB/s.

At a slow pace messages come too seldom to share a half-millisecond gap, so the gap stretches with
the pace. With 100 validators on one EPYC at 3,000/s, that and link-time optimisation (e33893b,
against its parent, three runs each) took the control lane from 17–19 to 14–16 µs a transfer, and
p99 from 2.6–3.1 s to 1.9–2.5 s. The machine was saturated, and an earlier trial of one commit
against an equal one ranged from 1.9 to 2.9 s, so trust the first figure more than the second.
