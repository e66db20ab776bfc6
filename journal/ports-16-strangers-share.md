# ports-16 and ports-17: strangers could keep out other strangers, and new connections from their own address

**Both are mended in part.** They are what the fix of ports-2 left.

## ports-16

**Cause.** All strangers together have eight times the share of one, and whoever came first kept it. That held for calls, transfers in flight and memory, and for the rates of transfers and reads.

**Fix.** Two rules.

- *Stocks.* The last eighth of calls, transfers in flight and memory is kept for newcomers. A stranger may use it only if another holds more than it then would. That one loses its connections, which frees the eighth again.
  The newcomer does not wait for that, and the total never passes the old bound.
- *Rates.* A stranger must leave as much of a shared rate as it has taken in about the last second. However many take all that they can, each then gets the same, and as much stays free for the next.

**What is left.** 112 addresses with one call each, since nobody then holds more than a newcomer would. We considered turning out the oldest of equals. But an attacker would renew its calls, and an honest crowd would only
turn each other out. Nothing tells many addresses of one attacker from many clients, so a token is the remedy.
A connection that has shown a credential is never closed by this rule. So whoever has a token, and eight addresses, can still hold the share with anonymous calls on such connections.

**Tests.** `eight_addresses_with_all_their_calls_open_leave_room_for_a_ninth`, `whoever_holds_most_of_any_stock_gives_way…`, `addresses_that_use_all_their_rates…` and, on sockets, `a_stranger_with_the_most_calls_loses…`.
`over_a_hundred_addresses_with_one_call_each_leave_room_for_another` is expected to fail. `a_crowd_of_strangers_is_bounded…` now finds 14 calls in place of 16, which is the eighth that is kept.

**Cost.** Equal strangers together get seven shares in place of eight. An honest stranger that holds the most during a shortage loses its connections, and must send again.

## ports-17

**Cause.** Nobody is known before the first request, and the meter of connections came before that. So a flood from an address delayed or closed every new connection from it.

**Fix,** for an API without TLS, as behind a proxy, where all clients share an address. No connection waits. One that is over its address's limit is read for 2 KiB, and is closed unless its first request shows a credential.
That costs little more than closing it at once.

**What is left.** With TLS, the handshake is what the meter protects, and it comes before the token. Any limit on an address's handshakes therefore hits both kinds of client, and with no limit one address can fill the API's thread.
A larger limit would only move the threshold. A fix needs something that tells clients apart sooner, such as a port of their own for those with a token.

**Tests.** `without_tls_a_strangers_connections_leave_a_credential_at_its_address_a_way_in` and `a_connection_that_must_show_a_credential…`. `a_strangers_tls_handshakes_leave_a_credential_at_its_address_a_way_in` is the old test, and is still expected to fail.

**Cost.** Without TLS, an address may open six seconds' worth of connections at once. During a flood, a first request whose head is over 2 KiB is still closed.

**Review.** `a_crowd_of_strangers_is_bounded…` is as strict with 14 and 70: it still asks for exact figures, and they are lower. `eight_addresses…` only lost its mark, and the test of ports-17 asks the same as before.
By reading, a few addresses can use the rule for stocks to turn out an honest stranger that holds more than each of them, where before they could only keep newcomers out. The README now says so.
