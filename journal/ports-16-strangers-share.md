# ports-16 and ports-17: strangers can still keep out other strangers, and new connections from their own address

**Both are open.** They are what the fix of ports-2 left.

**ports-16.** All strangers together have eight times the share of one, and whoever comes first keeps it. A fix would take a call, and its memory, from the stranger with the most,
as the table of connections does. That only raises the price to 128 addresses. We have not tried it. A token is the remedy.

**ports-17.** Nobody is known before the TLS handshake, which is what the meter of connections protects. So a flood from an address delays or closes every new connection from it.
A fix needs something that tells clients apart sooner, such as a port of their own for those with a token. We have not tried it.

**Tests.** `eight_addresses_with_all_their_calls_open_leave_room_for_a_ninth` and `a_strangers_connections_leave_a_credential_at_its_address_a_way_in`, both expected to fail.
