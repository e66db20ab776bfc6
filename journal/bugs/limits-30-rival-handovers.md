# limits-30: a client that met two valid handovers for one epoch kept the first, and said nothing

**How it showed.** By reading: [following-epochs.md](../following-epochs.md) left it open.

**Cause.** A chain that disagreed with the known one was dropped like a shorter one. A longer one could also replace a rival in a shared file.

**Fix.** Rule K6, in all three SDKs. When two verified chains disagree, and the trusted handover rules out neither, the client believes nothing more and says why. It writes both chains beside its file of handovers,
and does not start while that evidence is there. A payment under way ends as unknown.
At first that was all, but a client fetches a chain from only one validator, and so would seldom have met the second. Now a refresh that learns of a new epoch compares the last handover of every validator that names one. `vectors.json` has a rival handover. Since [epochs-39](epochs-39-chains-with-the-same-end.md) it compares a hash of the whole chain, and fetches nothing if that agrees.

**Tests.** `two_valid_handovers_for_one_epoch_stop_the_client_and_are_kept`, and its namesakes in Java and Python; `aNewClientComparesTheChainsThatValidatorsShow`, and its namesake in Python.

**Cost and limits.** Whoever holds a retired quorum's keys can stop a client that is just fetching that epoch, where before it could deceive it. Such a refresh fetches one handover from each member, 8 MB with 100, and waits for a quorum of the old
committee, so up to 3 s if they have gone. Epochs that were known before are not compared, or leaked keys could stop every client at any time. A client that hears only the forger notices nothing. A trusted handover is still the defence against a forged chain.
