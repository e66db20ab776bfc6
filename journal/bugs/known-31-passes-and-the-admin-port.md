# known-31: a former member replayed the passes that it saw

**Found by** reading [the design](../passes.md), and shown on a private local network. The admin port's half has a note of its own.

**How it showed.** A member was removed, and its own pass was refused. A wallet's pass that it had been shown still read that wallet, for 30 days by default.

**Cause.** A pass was shown as it is, and every validator accepts it.

**Fix.** From protocol version 6, all three SDKs keep back the second half of the pass's signature, and use it as a Schnorr key to sign the validator's voting key ([the bytes](../../docs/spec/formats.md#passes)). No other validator takes that, and it ends when the member changes its keys or leaves.

| also weighed | why not |
|---|---|
| Sign a pass for each validator | An HSM would sign 100 times, and `TIDEWATER_PASS` would hold 100 passes. |
| A pass that certifies a key of its own | Stored passes would stay as they were, and older SDKs could not read new ones. |
| End all passes when a member leaves | Every connector would exit then. |

A pass that is bound to no member's key gets `behind`, and not 403. Otherwise a client that had yet to hear of a change of keys would call its pass forbidden.
The nonce is a clamped Ed25519 scalar, since Python's and Java's libraries multiply by nothing else. It is derived from the pass and the audience, so no nonce meets two challenges. Their arithmetic on it is not in constant time. No cryptographer has reviewed this.

**Tests.** `a_validator_can_use_what_the_command_shows_it_nowhere_else`, its like in `test_passes.py` and `PassesTest`, and `a_bound_pass_is_no_pass_and_no_byte_of_it_can_change`.

**Cost.** 256 more digits and one multiplication for each read, and three for the validator in place of a signature check.

**What is still open.** A validator can reuse a pass that it gets whole: from `curl`, from an older SDK, or before version 6. Refusing those would break the documented `curl` call, and would not help, since whoever has the pass can bind it. `pass --only-at` prints a bound one for such clients.
[G18](../old-versions-only-upgrade.md) shortens the last case to the upgrade itself, and does not close it: reads go on below version 6, and a validator of b1e7e849 takes no bound pass.
No other form can help while one fixed header works at every validator: the replay is then the owner's own request, byte for byte. Passes that end at each handover would stop a former member, but also every reader that has only a pass.
`test_a_member_that_has_left_cannot_use_a_pass_that_it_was_shown` is marked.
