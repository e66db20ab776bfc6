# clients-14: `tidewater log` ended where one validator said, and succeeded

**How it showed.** A liar that was asked first gave an empty page. The command printed nothing, and exited with 0.

**Cause.** `Client::log` returned the first answer, and an empty page needs no proof.

**Fix.** After an empty page it asks on. Any page with records wins, and the end takes a quorum, or all validators if the client is limited to fewer. Otherwise it is an error.

**Test.** `the_log_does_not_end_where_one_validator_says`.

**Cost.** The last page takes a quorum of calls, and fails while fewer than a quorum answer.
