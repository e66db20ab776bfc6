# campaign-2: the lab's relay ran out of open files

**How it showed.** `leaders-equivocate` with 100 validators ended after 78 s with `relay-80 has ended: Too many open files`, at a limit of 20,000.

**Cause, in part.** A relay process served 16 validators, and its comment counted 8,000 sockets. That is the mean. The older of two peers dials, so
validators 80 to 95 are called most, and their relay needs about 11,600 sockets when nothing is wrong. That is the one that ended.

The other 8,400 are not explained. Twins are not the cause: with 12 validators on one core, the relay had 719 open files before the twins and 713 to 733 with them.
Our guess is that connections were dialled again while the old ones still held bytes for a starved reader. We did not see that with 12.

**Fix.** A process now serves 8 validators, so it needs at most 6,400 sockets and has room for three times as many. A run of 100 has 13 relay processes in place of 7.

**Still open.** Nothing bounds the connections that are being closed, and a run that ends early prints only its progress. There is no test.

**Since then** the run of 100 has held at ba7a1b5 and [at 2545af0](../results/faults/100-validators-2545af0.md), where no relay ran out in any run. The process that plays the clients did, for [another reason](campaign-26-a-connection-for-every-seed.md).
