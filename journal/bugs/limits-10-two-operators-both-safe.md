# limits-10: two operators could both be told that it was safe to wipe

**How it showed.** By reading. `/safe-to-stop` counted the peers that were whole, and nothing else. With four validators, all four answered 200 at once. The guide told operators to agree on an order.

**The fix** is rule C10 in [the protocol](../../docs/spec/protocol.md). `/safe-to-stop` takes a turn. The validator first ceases to vouch for its own copy, and then needs fresh answers from a quorum of
others that are whole and neither have a turn nor ask for one. Of any validators that have a turn together, the last to ask has heard from a quorum that includes none of them.

**Why not a lease in the log.** It would need a new kind of entry and new state in snapshots, and a liar could hold the lease for ever. Here a liar can only withhold its own answer, as it always could.

**The first fix was not enough.** Only `POST` took the turn, so that a monitor could not block all maintenance. But `GET` still told two operators "safe", and that is what every script asked.
Now both take it. A turn is short, and is not renewed once a peer has asked, so a monitor only delays others. The test changed with it: it had *required* that two `GET`s both get 200, and now forbids it.
The older tests of C7, in which one operator polls with `GET`, pass unchanged.

**The test** is `c10_of_operators_who_ask_at_once_only_as_many_get_a_turn_as_leave_a_whole_quorum`, on real nodes. The lab's `wipe-in-turn` takes turns too.

**The cost.** Two new messages. The admin port is no longer read-only: whoever reaches it can take a turn, and so hold up other members' maintenance. Whoever asks and then stops nothing holds up the others for up to 90 s.
A turn ends with the process, so an operator whose validator restarts between the answer and the stop must ask again.

A second check found the changed tests right and as strict. Nothing in the project polls this page but to stop that validator.
