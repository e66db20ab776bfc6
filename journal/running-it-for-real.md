# Trying what an operator is given

**The problem.** We shipped a systemd unit that had never run, a dashboard that had never been opened,
and a soak whose memory drifted up by a tenth. And we said that the operator's features cost nothing,
without a measurement.

## The unit

Our test machines have no systemd of their own, so [`scripts/ci/test-service`](../scripts/ci/test-service) boots one in
namespaces, on a throwaway copy of the machine, and runs the commands of the operator's guide there. The
sandboxing worked at the first try. Writing the test showed two other faults:

- With `Type=exec`, `systemctl start` succeeds as soon as the program exists, even if its key is wrong.
  The validator now tells systemd once it has recovered and opened its ports. It does not wait until it is
  ready, because that takes a quorum, and the first members of a network would hang.
- The guide allowed BBR without loading its module. The test leaves out the lines that change the kernel,
  so that one is mended by reading, and is not tested.

## The dashboard

Grafana is not among Debian's packages, and we had no other source for it, so **nobody has seen the dashboard
drawn**. The tests do what they can without it, on a real Prometheus and real validators: every query gives a
number, every line has a name of its own, and every series that an alert names exists. The last of these
[found a fault](bugs/register.md#two-alerts-could-miss-what-they-watch-for).

## The drift in memory

A second soak (782d5b3, 4 validators, 3,000 a second, on a machine with a load average of 30 to 180) had no
gap over 0.16 s, and again wandered: the medians of the three-minute spans after the first were 466, 457,
531, 527, 463, 462, 478, 488 and 534 MB. It rose and fell by 70 MB within minutes, which would hide a
leak of that size, so a longer run of the same kind would have told us little. We took the noise away
and made history pass faster instead: a cache of 4 MiB, segments of 256 KiB, and a snapshot every few seconds.

| what was measured | earlier | later |
|---|---|---|
| resident memory of four validators, with an allocator that gives pages back at once | 31 to 34 MB after 2 minutes | 39 to 40 MB after 20 minutes, 92,000 blocks and 1,900 segments; 22 MB once idle |
| the heap of two of seven validators, counted by heaptrack: at its peak | 18.9 MB in 13,900 blocks | 19.1 MB in 40,000 blocks |
| the same, at the end | 12.5 MB | 13.4 MB |

The first row still rose, by up to 100 bytes a block, so we counted allocations. Three times the history
added 1% to the peak. The largest difference at the end was in the table of unexpired batches, which follows
the rate of the last half minute. So we found no leak. What wanders is most likely memory that the allocator keeps
after it was freed. These runs would have missed a leak of under about 40 bytes a block, which at 20 blocks a
second is 70 MB a day.

The lab itself does grow, by about 70 bytes a transfer, since it keeps the record that it judges.

## What the extras cost

We had claimed "nothing measurable". [It is true](../results/extras/README.md) of the console, metrics, TLS and
statements. It is not true of archiving (1.4 µs a transfer) or of a follower of the whole log (2.1 µs).

- A follower had every batch hashed again, just after execution had built the same tree. In a profile that
  was the largest part of the reading threads' time. They now copy the tree, and what is left is spread over
  allocating, encoding and copying. We did not time the two versions in turn, so we claim no figure.
- Archiving is three copies by the kernel: read the segment, write the object, read it back. Streaming
  it in parts would spare some page faults, a fifth of the cost by the profile, and would need multipart
  uploads. Dropping the read-back would give up D6 of [storage](../docs/spec/storage.md). We did neither.

We expected to read all this off the validator's total CPU, and could not: that falls when extras are added,
because batches grow when CPU is short. Only the extras' own threads show their cost.
