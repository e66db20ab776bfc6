# powercut-5: `governance show` hid the parameters that an amendment left out

**Found by** a test of the operator's tools from outside.

**How it showed.** A drafter deleted `cut_interval_ms` and `max_settings` from its file. The members signed what `show` said, and both went back to their defaults unseen.

**Cause.** The description walked only the new parameters.

**Fix.** Each that is left out gets a line with its default. `sign` cannot see the network, so it lists all of those.

**Test.** `a_parameter_that_is_left_out_has_its_line`.

**Cost.** None.
