# powercut-1: a founder's entry could hide rows of `genesis check`

**Found by** a test of the ceremony from outside.

**How it showed.** A founder added two entries of its own, whose URLs ended in a terminal's codes for erasing a line. The others saw four members of six, and read out the same hash.

**Cause.** The ceremony printed members' texts as they were. Only amendments refuse such codes, and only their commands escaped them.

**Fix.** Every table of the command escapes what is not printable, which also covers `status` and `governance status`. So do the network's name in the ceremony, and the culprit's in `evidence`.
`genesis join` also refuses a URL as a peer address. We left the checks of genesis itself alone, since stored networks must still open.

**Test.** `ceremony::no_entry_can_hide_a_row_from_the_other_founders`.

**Cost.** None.
