# epochs-7: two of four members that announced new addresses halted the network

**How it showed.** Both followed "Move to another address" within one interval. `governance wait` never returned, and no payment got through. One was enough while f were down.

**Cause.** The guide has a member move only after the handover. At the handover its peers dropped their working links, and dialled an address where nobody listened yet.

**Fix.** A link stays while its key does, and its dialler takes up the new address for the next attempt. Beside the published address, a dialler tries the member's three
former ones, which it finds in the handovers. The two run side by side, so an old address that hangs delays nothing. Greetings go to former addresses too.

**Tests.** `members_that_have_published_new_addresses_are_reached_at_the_old_ones_until_they_move` (node), and
`a_peer_keeps_its_connection_until_it_moves_and_is_then_found_at_its_new_address` (links).

**Cost.** While a member is down, its former addresses get two connection attempts a second from each lane of each peer that dials it.
