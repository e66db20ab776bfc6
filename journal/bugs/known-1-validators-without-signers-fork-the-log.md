# known-1: upgraded validators without signers fork the log

**Found by** a test of the known limits on real processes, with a network that 0ee91255 had founded.

**How it showed.** Two payments had verified receipts for one position, in three ways:

1. Two of four members were restored from copies that were made just before step 4 of the upgrade.
2. The copies were made within an hour after `accept-loss`.
3. Two members were replaced by copies while their first processes ran on, and the network split.

**Cause.** There were two safety models. Without a signer, the mark was a file on the validator's machine, and counted as lost at each start. A network in which all marks
are lost cannot start, so there were two exceptions: the old program's mark for a day, and `accept-loss` for an hour. An image repeats either. Two processes simply had a mark each.

**Fix.** That mode is deleted. A validator whose key file names no signer refuses to start, before it touches the old mark.

- `signer set-up` is the upgrade step. It takes the local mark along, as a lost one, so the new signer still knows which epochs have ended.
- It refuses a loopback address, unless the whole network is on loopback. A signer on the validator's disk believes a restored mark, which is worse than none.
- A program that is started before the old validators have handed over cannot have a signer yet. It still serves their log, with no way to sign.

**What we did not do.** `set-up` could write "has signed nothing" into the new folder, in place of the validator's first start. An operator who restores an image, runs it again and
installs that folder would then overwrite the true mark. As it is, such a folder holds no mark or a lost one.

**What remains.** Whoever restores such an image within a day, and then starts a *second* signer for it, has a signer that runs twice. That counts among the f.
The refusal and the manual say to keep the first. No program can prove that a signer is on another machine.

**Tests.** `without_signers::` in the command's tests. The first restores images of two members, and the third opens what b1e7e849 wrote without signers, with an
acceptance that it had not used yet. Two processes with one signer are in `signers::s10_a_validator_that_wakes_with_an_old_memory_gives_no_second_receipt`.
The tests of the hour and of the local mark went with their rules.

**Cost.** Every validator needs a signer. No format changes: a mark keeps the bytes of the field that held the hour.
