# known-30: a liar held up a failing read, and three costs that nobody paid

[Two](../review-of-the-index-and-the-pace.md) [reviews](../review-before-the-release.md) found these by reading. Only the first had been shown.

| bug | cause | fix | test |
|---|---|---|---|
| A liar held a failing read for 60 s. | The SDKs waited as long as any validator asked, also when all others had failed. | Once more than f have failed and at most f are left, Python and Java ask again for only 2 s. Rust waits for one `read_timeout`. | `one_liar_does_not_choose_how_long_a_failing_read_takes`, in all three SDKs. Python's was marked. |
| Hollow blocks took half a core of the thread that carries votes. | A link's rate counts bytes. An empty sheet has three, and takes as long as ten. | A block counts as at least 8 bytes for each sheet and row, and a malformed frame counts threefold. A leader paces itself by the same measure. | `hollow_blocks_use_up_more_of_their_senders_rate…`, `a_surcharge_holds_back_the_next_frames` |
| Wide searches for signposts were free. | A read was charged its own thread's CPU, and not that of up to 15 others. | Their time counts as the caller's, for clients and peers alike, also if the read fails. | `whoever_reads_on_many_threads_pays_for_them_all…` |
| A false checkpoint could exhaust an auditor's memory. | A load takes the memory for all rows that the layout names, before it reads one. | The auditor first checks that different files of enough bytes exist, and that none is named again and again. | `a_layout_may_name_no_more_rows_than_its_files_can_hold…`. The fuzz target `checkpoint` now changes the layout too. |

**Hollow blocks** now take a fifth of a core at most, by the earlier timings. We ran no such flood. A charge by measured time lost on paper: on a crowded machine it would throttle an honest leader.

**A statement** waited 60 s for each page of the last validator, since an honest one's waits look like a liar's. But honest waits were long only by [known-35](known-35-a-strangers-slow-statement.md), and a validator whose archive is down reads from its peers.
Now, once all but f have failed, a statement ends after 4 s without a verified record. `test_one_liar_does_not_choose_how_long_a_failing_statement_takes` was marked. Rust and Java have `the_last_validator_is_waited_for_only_while_it_brings_records`.
A liar that sends true records slowly is still read to the end, since nobody else can give them.

**Cost.** A read now fails if most validators fail it and the only sound ones are over their limit. The caller may repeat it. An audit reads one more page of each file of a checkpoint.
