# ports-16 and ports-17: strangers could keep out other strangers, and new connections from their own address

**ports-16 is mended, in two steps, and ports-17 in part.** They are what the fix of ports-2 left.

## ports-16

**Cause.** All strangers together have eight times the share of one, and whoever came first kept it. That held for calls, transfers in flight and memory, and for the rates of transfers and reads.

**Fix.** Two rules.

- *Stocks.* The last eighth of calls, transfers in flight and memory is kept for newcomers. A stranger may use it only if another holds more than it then would. That one loses its connections, which frees the eighth again.
  The newcomer does not wait for that, and the total never passes the old bound.
- *Rates.* A stranger must leave as much of a shared rate as it has taken in about the last second. However many take all that they can, each then gets the same, and as much stays free for the next.

**What that left.** 112 addresses with one call each, since nobody then holds more than a newcomer would. We considered turning out the oldest of equals. But an attacker would renew its calls, and an honest crowd would only
turn each other out. Nothing tells many addresses of one attacker from many clients, so a token is the remedy.
A connection that has shown a credential is never closed by this rule. So whoever has a token, and eight addresses, can still hold the share with anonymous calls on such connections.

**Tests.** `eight_addresses_with_all_their_calls_open_leave_room_for_a_ninth`, `whoever_holds_most_of_any_stock_gives_way…`, `addresses_that_use_all_their_rates…` and, on sockets, `a_stranger_with_the_most_calls_loses…`.
`a_crowd_of_strangers_is_bounded…` now finds 14 calls in place of 16, which is the eighth that is kept.

**Cost.** Equal strangers together get seven shares in place of eight. An honest stranger that holds the most during a shortage loses its connections, and must send again.

**The second step.** In [a run with all attackers at once](ports-29-attacks-from-all-sides.md), an honest stranger waited 10.9 s for a receipt. It now waits 2.2 s at most.

- Nobody has to tell many addresses from many clients, if there is room for all. Each stranger is sure of two calls outside the shared stock. Each call needs a connection, and a full table of those already makes room for a newcomer.
  The 1 MiB that the plan has for a connection covers them: with two calls, 125 refusals and an unfinished head, one held about 270 KiB.
- An eviction now resets a stranger's calls on connections that have shown a credential too. If one is still open after 0.2 s, its connection is closed. Closing it at once would let a stranger cut off the credentials that share a proxy's connection.
- A request of more transfers than any stranger held got none in, however often it came. It now gets up to half of what the largest holds.

The tests are `over_a_hundred_addresses…`, which lost its mark, `each_of_any_number_of_strangers_is_sure_of_two_calls_and_no_more`, `a_request_of_more_transfers_than_any_stranger_holds_gets_a_part_in`,
`a_stranger_on_a_credentials_connection_loses_its_calls_and_the_credential_none` and `a_credential_is_no_shelter_for_a_strangers_memory`. Each fails without its fix.
Three older tests of the shared stock now use up each stranger's sure calls first. `a_crowd_of_strangers_is_bounded…` finds 80 transfers in flight in place of 70, since two newcomers get a part. That is the documented limit.
`garbage_idle_connections_and_unread_streams_do_not_keep_a_member_out` used to wait until a stranger was shut out, which was this bug. It now waits until strangers' streams hold every connection, and asks that another stranger is served too.

Strangers can now have about 4,000 calls open in place of 128, within the same bound on memory. One that holds the most still gives way, and is served again when it comes back. Large pages are [ports-30 and ports-31](ports-29-attacks-from-all-sides.md#ports-30-small-reads-can-starve-large-pages).

**Review of the second step.** Two of the changed tests had become looser.

- `a_stranger_with_the_most_calls…` passed when we stopped closing an evicted stranger's connections, since its calls are now reset too. `a_stranger_that_is_evicted_loses_its_connection_and_no_other_does` fails then.
- In `garbage_idle_connections…` every call is now a sure one. So it no longer shows a member served while the shared calls are used up, or that a closed socket gives its call back.
  `streams_that_hold_all_shared_calls…` and `an_unread_stream_over_http_1…` now ask for both.

`eight_addresses…` asks the same as before. `a_crowd_of_strangers…` asks for each stranger's exact part, and 80 is the limit itself. The ten more are what the new rule means to give.
No test covered the wait for a call's last byte in `attend`. `a_strangers_untaken_answer_is_evicted_without_the_credential_beside_it` fails without it.
All of these tests passed 20 times or more on four crowded cores.
By reading, the 0.2 s shelter nothing: a call that is renewed meanwhile has given back what it held. An eviction ends a stranger's sure calls too, and for transfers in flight it can now hit one that holds no more than the newcomer asks for.

## ports-17

**Cause.** Nobody is known before the first request, and the meter of connections came before that. So a flood from an address delayed or closed every new connection from it.

**Fix,** for an API without TLS, as behind a proxy, where all clients share an address. No connection waits. One that is over its address's limit is read for 2 KiB, and is closed unless its first request shows a credential.
That costs little more than closing it at once.

**What is left.** With TLS, the handshake is what the meter protects, and it comes before the token. Any limit on an address's handshakes therefore hits both kinds of client, and with no limit one address can fill the API's thread.
A larger limit would only move the threshold. A fix needs something that tells clients apart sooner, such as a port of their own for those with a token.
[A reserve of handshakes failed](ports-17-handshakes-behind-one-address.md). Until its handshake is paid for, a client with a token sends just what a stranger at its address can send, so every rule turns away the same part of both.
A ticket for resuming TLS would tell only those apart who have been here before. A secret in the first message would be a new protocol, and readable on the path.

**Tests.** `without_tls_a_strangers_connections_leave_a_credential_at_its_address_a_way_in` and `a_connection_that_must_show_a_credential…`. `a_strangers_tls_handshakes_leave_a_credential_at_its_address_a_way_in` is the old test, and is still expected to fail.

**Cost.** Without TLS, an address may open six seconds' worth of connections at once. During a flood, a first request whose head is over 2 KiB is still closed.

**Review.** `a_crowd_of_strangers_is_bounded…` is as strict with 14 and 70: it still asks for exact figures, and they are lower. `eight_addresses…` only lost its mark, and the test of ports-17 asks the same as before.
By reading, a few addresses can use the rule for stocks to turn out an honest stranger that holds more than each of them, where before they could only keep newcomers out. The README now says so.
