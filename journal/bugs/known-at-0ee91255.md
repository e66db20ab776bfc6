# The known issues at 0ee91255

The README now gives one short line for each bug that is [still open](../../KNOWN-ISSUES.md). These were the full lines, with their figures and tests.

- **limits-11** (lost data): No validator can know of damage to its disk or archive that came after its last read, so it calls its history whole until the next. That read comes within `scrub.max_age_s`, 30 days by default, or else it is no longer whole. [Only a sample is read sooner](../../docs/spec/ledger.md#damage-and-a-full-disk): at a start, and then about every 20 minutes. History is lost only if every copy of it goes in that time. Test: `c7_a_validator_is_not_whole_while_it_lacks_what_nothing_has_read_yet`.
- **storage-66** (lost data): An archive without conditional puts or hard links cannot refuse a name that is taken. Only there can an object be replaced: by a copy of the same data folder that runs at once, or by a restored one to which the store denies that object twice. And a storage server may lose sight of its own disk for just two requests, but give its stamp before, between and after them. A sound segment can then be given up, or be left under that server's mount point. The validator fetches what it then misses from its peers, so history is lost only if that strikes every copy. [The fixes that we tried did more harm](storage-66-looking-and-storing-are-two-steps.md#what-is-left). Tests: `w13_not_even_in_a_store_that_cannot_refuse_a_name`, `w13_not_even_if_it_cannot_refuse_a_name_either`, `w11_nor_does_such_a_store_have_a_segment_given_up`, `w6_nor_does_a_segment_leave_for_a_mount_that_is_away_for_just_its_put_and_its_read`.
- **epochs-1** (wrong answer): More than f validators of one epoch, past or present, are restored from images of their whole disks, [marks](../../docs/recovery.md#the-mark) included, or go back to former machines that have kept their marks, and start out of the others' reach. They can fork the log, and give a receipt for money that is already spent. [No rule in a validator can prevent that](../../docs/spec/ordering.md#safety). Wiping or restoring the data folder is safe. So is restoring the mark's file from a backup, with [three exceptions](../../docs/spec/ordering.md#safety). Tests: `a_quorum_of_founders_whose_whole_machines_are_rolled_back_does_not_revive_its_epoch`, `s10_so_is_one_from_just_before_a_crash`, `s10_so_is_that_of_the_ceremony_beside_an_empty_folder`, `s10_so_is_one_on_a_file_system_without_times_of_creation`.
- **outages-10** (halt): A quorum can still date blocks in the future: if it starts with clocks that are less than a day ahead, or if they stay ahead for a quarter of their error. Block time cannot go back, so it then runs at half speed for twice the error, or with a liar's help at up to three quarters for four times the error. Payments through the SDKs and the command go on, but receipts show that time, and timeouts take twice as long. A client that dates its transfers by its own clock alone cannot pay meanwhile. Test: `p6_a_deadline_by_the_true_time_is_met_after_blocks_were_dated_an_hour_ahead`.
- **outages-15** (halt): The ledger is ahead of the clocks (outages-10), only a quorum runs, and one of them comes back after a reboot, on another machine, with its clock set anew or with an empty disk. It cannot tell how far the others' time has run on, so they restart themselves once to share its time. The first receipt can then take over 10 s. Test: `t7_nor_for_one_that_comes_back_without_its_note`.
- **outages-11** (halt): A network that was down for over a day cannot tell that from a wrong date, which would stay on its receipts for good. So it waits until f+1 operators [confirm the date](../../docs/operations.md), or for a quarter of the outage. Test: `p6_receipts_resume_unattended_after_an_outage_of_two_days`.
- **limits-16** (halt): Clients that are not held to a quota offer several times what the validators' cores can carry, and keep retrying. Validators then read them slowly, so a transfer can wait until its deadline without being called busy. Small machines now refuse most of what would expire, and [receipts paused for up to 7 s](limits-16-overload.md#the-collapse-on-real-processes-mended-in-part) when sixteen validators shared one vCPU. Up to a seventh of a hard overload still gets no answer, and one client can wait over 10 s. Those refusals also cost receipts in a short, mild overload. Test: `p6_receipts_go_on_while_clients_offer_several_times_what_the_cores_can_carry`.
- **campaign-1** (halt): Validators that have about a third of a core each can fall far behind under a fault. With 100 of them on 32 vCPUs, at 8,000 transfers a second, 41 of 45 runs held (`git show 57083689:results/faults/100-validators-2545af0.md`), once each. Liars that attacked every handover once stopped all receipts for 10.2 s. After two fixes (`git show 57083689:results/faults/100-validators-two-fixes.md`) that run held three times, but one client still waited up to 8.5 s, and such liars can have one slow leader after another deposed (campaign-31). With liars that replay, a restart of all and deadlines of 15 s, one run of three still left 0.7% of the transfers without a receipt, where we allow 0.1%. The run with crashes during handovers [held after a fix](campaign-26-a-connection-for-every-seed.md), but its median transfer took 18 s. On another kind of machine, [more runs failed before our fixes](campaign-1-a-hundred-starved-processes.md). Runs: `handovers-liars` and `replay`, with 100 validators.
- **campaign-5** (halt): After a long outage, clients look up tens of thousands of overdue transfers, on thousands of connections. A connection is paused for 2 s at most, so that flood can still take a third of a starved machine's CPU from payments. Four validators on a third of one core then [left another client without a receipt](campaign-5-lookups-after-an-outage.md) for 11 s, or 25 s without a token. On a whole core it waited 2.4 s at most. Test: `refused_calls_on_many_connections_get_no_more_than_the_share`.
- **campaign-4** (halt): On machines that are too small, older runs failed too. 300 validators with a quarter of a core each gave no receipt for 49 s after a leader died. [In the simulator](campaign-4-older-failures.md#tried-again-at-c98d9fb) they now recover on hosts of one core. On half a core receipts pause for 7 s, and transfers wait 21 s at the median. Sixteen on two vCPUs still fail under overload: in nine runs (`git show 57083689:results/faults/16-validators-cbbf6b0.md`) they kept 55 to 113% of their capacity, and most left over 1% of the transfers unanswered. Our last fixes may have made that worse. A hundred on 8 vCPUs, offered 16,000 transfers a second, gave no receipt for 15 s and acked 6%. Runs: `overload` with 16 validators on a machine of 8 vCPUs, or with 100 on one of 32, and `starved-dead-leader-300`, in the simulator.
- **limits-21** (halt): Three older runs on starved machines broke P6 for reasons that were never confirmed, with 17 to 38 s without a receipt. [Two held when we tried them again](limits-21-breaches-without-a-cause.md). The third has 33 liars among 100 validators, and was repeated only in the simulator. It holds on hosts of one core. On a third of a core transfers wait 25 s at the median, and if genesis has intervals for larger hosts, receipts stop for 18 s. Test: `p6_no_transfer_waits_long_while_a_third_lies_on_a_third_of_a_core`. Run: `starved-liars-100`, in the simulator.
- **limits-22** (halt): Starved validators can take over 10 s to replace leaders that die. One older run took 10.5 s just after a freeze, and in another one transfer waited 16 s after an outage. Neither cause was confirmed. [In the simulator](limits-21-breaches-without-a-cause.md#small-cases) the steps of the first hold on a third of a core. On a sixth, which cannot carry the load even without a fault, receipts stop for up to 28 s, with or without the freeze. Test: `p6_leaders_that_die_after_a_freeze_are_replaced_in_time_on_a_sixth_of_a_core`.
- **outages-2** (halt): A disk stays full, the validator is behind and gains nothing for 30 s, and no snapshot can make room. It then sends even the segments that a start replays to the archive. If that happens to all validators, and they restart before they have caught up and taken a snapshot, while the object store is down, they wait until it is back. Test: `w12_nor_does_a_start_need_the_archive_if_no_snapshot_could_make_room`.
- **limits-39** (halt): A validator has lost both of its newest snapshots, or the newest on a nearly full disk. The blocks that it must then replay may be archived, if it and its peers are short of space or keep few segments. If all their object stores are down too, it waits until one is back. With f others down as well, receipts stop for that long. Test: `w12_nor_does_one_that_has_lost_the_snapshot_before_it_too`.
- **storage-72** (halt): A validator's disk is full, and only damaged segments could move to the archive. They wait for the check of the damage. If the validator has stored a block whose batches it lacks, [that check waits for the batches, and they for room](storage-72-a-check-that-waits-for-batches.md). It stays behind, and is not whole, until its operator adds room. Nothing is lost. Test: `w10_damaged_segments_leave_a_full_disk_that_lacks_the_batches_of_a_stored_block`.
- **epochs-9** (security): Keys that have been retired can still sign for their own epoch. Whoever gathers f+1 of them can forge its receipts, and with a quorum, a handover. That deceives a client or a validator that starts from genesis, and not [from a recent handover](../../docs/spec/threat-model.md#retired-keys). Such a client stops if it hears the true chain too when it takes the forged one, until it is given a recent handover. If it hears the true one only later, it does not notice. Tests: `a_handover_that_retired_keys_have_forged_is_refused_by_whoever_starts_from_genesis`, `a_client_that_took_a_forged_chain_stops_when_it_hears_the_true_one_later`.
- **limits-32** (security): Lying validators can send worthless transfers at their rate caps, 55 MB/s in all with 100 validators, and every validator keeps them for good. There are no fees, and [a throttle for repeats can be turned on honest authors](limits-32-junk-at-the-cap.md). So the members must watch their disks, and lower the caps or remove such an author. Test: `an_author_that_sends_only_repeats_cannot_go_on_filling_disks_at_its_cap`.
- **ports-31** (security): Anonymous clients at hundreds of addresses fill the anonymous clients' shared memory in equal parts. Another anonymous client is then refused a request or a page that is larger than one part: about 1 MiB with 170 addresses, and 90 KiB with 1,900. It can still pay and read in smaller pieces, and clients with a token are not harmed. Test: `many_addresses_with_a_little_memory_each_leave_room_for_a_page`.
- **ports-17** (security): If the validator itself does the TLS handshakes, an anonymous client that opens over 44 connections a second has new connections from its address delayed by up to 5 s, or closed. That includes those of a client with a token behind the same NAT. Open connections are not harmed. [A fix that we tried let such a flood slow every client](ports-17-handshakes-behind-one-address.md). Test: `a_strangers_tls_handshakes_leave_a_credential_at_its_address_a_way_in`.
- **answers-11** (slowdown): After a handover, each old block must be signed again before it gives a receipt. On a machine whose cores are full, a validator can answer "behind" to a request for old receipts although it is whole, and a statement with proofs can take over 15 s. Payments, and pages without proofs, do not wait for that. Test: `h8_an_old_statement_with_proofs_needs_no_new_certificate_for_each_block`.
- **campaign-31** (slowdown): Only a leader verifies the certificates that are passed to it, so liars can have forged ones waiting for each new leader. On starved machines that makes it late, and [one honest leader after another is deposed](campaign-31-forgeries-await-each-new-leader.md). Payments go on, but in a model of 100 validators they wait up to 15 s with a third of a core each, and 6 s with half a core. With 0.7 cores nobody is deposed. Test: `l4_forgeries_do_not_depose_one_honest_leader_after_another_on_a_third_of_a_core`.
- **batches-4** (slowdown): A burst, the backlog of an outage or a steady load brings more than small machines, slow disks or tight rules can carry. Such rules are a small quota of batches, or a long batch interval with a low rate cap, of which even idle validators may then use as little as an eighth. Receipts go on, but some transfers wait in the SDK for over 25 s, or until they expire, without being called busy. Tests: `p6_no_transfer_waits_long_without_a_refusal_after_a_burst`, `p6_no_transfer_waits_long_unrefused_while_slow_disks_and_small_windows_fall_short`, `p6_no_transfer_waits_long_behind_a_backlog_that_a_small_quota_cannot_clear`, `p6_no_transfer_waits_long_unrefused_while_a_long_interval_leaves_little_of_a_low_cap`.
- **limits-18** (slowdown): If genesis sets rate caps that the machines cannot carry, lying validators can use theirs to overload everyone. On half a core, transfers then wait 13 s and more in place of 1 s. So they did [on uplinks with under 40% to spare](register.md#open-liars-can-overload-uplinks-that-have-little-room-to-spare), in runs that we have not repeated. Test: `p6_liars_within_their_caps_do_not_overload_small_machines`.
- **ordering-12** (slowdown): Lying leaders that delay on purpose can keep the slowest 1% of transfers waiting for 3 to 4 s, where our limit is 3 s. That happens in 2 to 6 of 100 simulated attacks. Test: `leaders_that_stretch_the_patience_keep_nobody_waiting_for_3_s_in_any_seed`. Run: `leaders-stretch-patience-100`, in the simulator.
- **campaign-22** (slowdown): A third of 100 validators return from an outage at full load, and the uplinks have little room. While they catch up, the slowest 1% of transfers wait 2.4 to 2.6 s, where our limit is 2 s. It was 2.05 s before [our defence against validators that only feign a backlog](campaign-22-a-third-returns-among-a-hundred.md). Run: `third-returns-100`, in the simulator.
- **limits-17** (slowdown): Under overload, clients that repeat a transfer at another validator after only 1.5 s have it carried several times. It is still paid once. In the simulator's `glut` that wastes 15% of the network's capacity, where our limit is 10%, and less in runs that are closer to the real scale. [A fix made those worse](limits-17-early-repeats.md), and was undone. Test: `p5_clients_that_repeat_themselves_early_do_not_waste_the_caps_in_a_glut`. Run: `glut-100`, in the simulator.
- **ordering-6, limits-7** (weaker promise): Lying validators win one leader election in three, and five or six wins in a row stop receipts for over 10 s. A day of unbroken attack does that with [odds of 1 in 40 to 120](../../docs/spec/ordering.md#how-long-a-recovery-takes), or 1 in 27 to 80 if a lying member forces handovers too. A perfect attack does better. Each outage gives liars one more try, in which four or five wins can be enough: 1 in 80 to 240 at worst. Among 15 validators or fewer, liars win at most f in a row. No answer is wrong. Tests: `p6_holds_even_if_liars_win_every_election`, `p6_holds_after_an_outage_even_if_liars_win_seven_elections_in_a_row`. Run: `backoff-31`, in the simulator.
- **ordering-20** (weaker promise): Anyone can foresee how a member will fare in elections, if its signing key is not the one in genesis, or if those elections were held before a handover on the same day. Then an attacker who can choose which five or six members to take over can stop receipts for over 10 s. A lying founder can also improve its luck once, by changing its key. [Four other rules](ordering-20-lots-of-later-keys-are-public.md#a-third-attempt) either left this open or helped other liars. No answer is wrong. Tests: `l5_nobody_can_foresee_the_winners_without_their_keys`, `l5_no_attack_on_later_keys_wins_five_draws_in_a_row`.
- **limits-19** (weaker promise): If a third of the validators lie and one honest validator has a very slow disk or CPU, replacing a leader can take eight elections, or over 10 s. Among 15 validators or fewer it takes f+2. Test: `l5_a_liar_cannot_keep_a_slow_voter_out_of_the_first_election`.
- **epochs-22** (weaker promise): A wiped validator votes and takes transfers once it has the present state, which can be long before it has refilled the history. `/ready` and `/whole` fail until then, but operators who wipe others without waiting for either, or [taking turns](../../docs/operations.md#maintenance-one-validator-after-another), can lose old blocks. [Holding its votes back](epochs-22-votes-before-it-is-whole.md) lost them all the same, and stopped payments when one more validator failed. Test: `a_validator_signs_nothing_in_ordering_until_it_holds_the_whole_history`.
- **storage-18** (weaker promise): While a validator's object store is down, it fetches archived history from its peers when a client asks. That takes longer the older the history is, and stops once an eighth of its free disk space has gone. Meanwhile and after that it answers "behind", and clients must ask another validator. Nothing is lost. Test: `p2_nor_does_reading_it_from_peers_need_room_on_the_disk`.
- **limits-51** (weaker promise): At the least `resources.memory_mib`, a validator has room for f + 2 machines that are not yet members. If f liars have key changes pending, and an amendment brings two newcomers, a member's move to a clean machine waits until that amendment is over. An amendment with over f + 2 newcomers waits too. [More memory](../../docs/sizing.md#memory) ends both waits. Test: `h6_the_least_memory_has_room_for_a_move_beside_a_liar_and_two_newcomers`.
- **promises-7** (weaker promise): The admin port has no login, and is not quite read-only. Whoever asks it for `/safe-to-stop`, even a monitor, takes that validator's turn at maintenance, and can hold up another member's for 90 s each time. Payments do not wait for that. [A validator cannot tell a monitor from an operator](promises-7-admin-port-takes-a-turn.md). Test: `a_monitor_that_only_reads_the_admin_port_holds_up_no_other_member`.
- **ports-10** (minor): A validator on an overloaded machine once ended with an error status when it was told to stop. No data was harmed. We have [mended two ways to that](ports-10-error-status-on-a-stop.md), but the status and the log were not kept, so we do not know that it was either. Not reproduced: over 8,000 later stops were clean.
- **campaign-2** (minor): In one overloaded run with 100 validators a relay of the test lab ran out of open files, and such a run gives no verdict. [About 8,400 of those files are not explained](campaign-2-relay-out-of-open-files.md): we do not know whether the lab or the validators kept those connections. A relay now has twice the room, and says who was called if it runs out. Not reproduced: that run has held twice since, and no relay ran out in a whole campaign with 100 validators.
