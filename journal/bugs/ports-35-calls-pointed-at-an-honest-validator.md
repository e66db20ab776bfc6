# ports-35: liars could have the honest validators keep one of their own from reconnecting

**How it showed.** By reading. A member sets its own peer address, and its last three are dialled too. Liars set all four to an honest validator's, and then stay away.
Every member that dials a liar now calls the victim, on three lanes and for ever. No firewall helps, since the calls come from members.
Links that stand are not harmed. But a victim that restarts may not get back, and with the f liars silent there is then no quorum, not even to remove them.

We tried it with the real links on loopback: 10 members, the addresses of 33 liars, and a relay that makes a round trip take 150 ms. That gave about 2,800 misdirected calls a second.

| | members that reach the victim after its start, in three runs |
|---|---|
| before | 4, 6 and 7 of 10, after 31 s |
| after | all, within 0.5 to 1.0 s |

**Cause.** Only the caller knew that it had reached the wrong key, so each such call held a place for a handshake for a round trip. When the places run out, the address with the most loses its oldest. Here that is the member's own true handshake.

**Fix.** A call's first message names the key that it is meant for. Any other validator refuses it there, before any cryptography.

**Tests.** `calls_that_liars_have_pointed_at_a_validator_do_not_keep_its_peers_out` failed before. The planted bug is `calls-for-another-key-hold-a-place`.
An honest validator no longer answers for another key, so `a_key_outside_genesis_can_neither_dial_nor_answer` no longer reaches the caller's own check. `a_caller_refuses_another_key_that_answers_in_its_peers_name` does.

**Cost.** The links' protocol is now `tidewater/4`, and does not connect to earlier builds. Whoever watches the network sees which key is called, which the address told already.

**What remains.** The victim's one thread for handshakes must still accept and refuse each such call. With 67 honest members that could be 20,000 a second.

**Review.** We replayed a misdirected first message 24,000 to 37,000 times a second, which took 65 to 95% of that thread. All of 66 members, 150 ms away, reached the victim within a second of its start.
With 66 members' own diallers making the calls, all on the victim's four cores and from one address, they managed 10,000 a second. Then 42 were in after 1 s, and the last after 10 s. We suspect the starved callers, and did not confirm that.
No other program speaks this protocol. The two tests of an outsider's key together check both ends, as the one did before.
