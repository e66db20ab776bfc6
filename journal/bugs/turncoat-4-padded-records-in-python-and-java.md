# turncoat-4: padded records kept honest validators out of a statement, in Python and Java

**Found** by looking for the Rust client's fault in the other SDKs. It was shown with a stand-in for the liar, and not on a real network.

**Cause.** A long read starts another validator only while the client mostly waits. All of a record's time counted as work in Python, and up to 200 ms in Java. A liar can make a true record slow to read, as by listing one signer 250,000 times, so a few records a second kept all others out.

**Fix.** Only the time of signature checks counts, and 2 ms more for each record. To stay alone, a liar must now bring 250 records a second, or make the client check real signatures for half of its time.

We rejected starting more validators after some turns in any case. Every long honest statement would then be verified several times over.

**Tests.** `test_records_that_are_padded_keep_no_other_validator_out`, `recordsThatArePaddedKeepNoOtherValidatorOut`.

**Cost.** A client that needs over 4 ms for a record, beside its signatures, asks more validators than it must.
