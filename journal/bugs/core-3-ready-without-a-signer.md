# core-3: members without signers declared themselves ready

**Found** by a test of the validators from outside.

**How it showed.** Two signers of seven had crashed. An amendment that removed two other members took effect, with three voters among five. No receipt came until a signer was started.

**Cause.** The list of a signer's keys was kept when it went away. And a declaration counted for ever, so a member that failed after it did the same harm.

**Fix.** A validator declares for an amendment only while it can take part (C11), and for new keys only while their signer answers. A member holds its declaration back if the next committee has lost its quorum since others declared.
From version 6, old declarations lapse before an amendment takes effect (G16). [turns-1](turns-1-old-declarations-before-version-6.md) was what remained in earlier versions.

**Tests.** `g9_an_amendment_waits_for_a_member_whose_signer_is_away`, `g9_nobody_completes_an_amendment_whose_quorum_has_failed_since_it_declared`, `g16_old_declarations_are_made_again_before_an_amendment_takes_effect`.

**Cost.** In version 6, an amendment that has waited takes one more declaration from each member, and the state of governance has 8 more bytes while one is pending. A network that cannot order all members' declarations within 10 s makes no amendment until it can.
