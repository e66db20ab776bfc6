# reads-3: in an outage, a new client sent its whole pass to a former member

**Found by** an attempt to break the fixes of what readers are told.

**How it showed.** The network had been raised to version 6. A client that started from genesis reached only a removed member's address, and that replayed its pass.

**Cause.** The fix of known-31 went by the version of the newest known epoch, however old.

**Fix.** All three SDKs bind their passes until a quorum has confirmed that such an epoch goes on. A validator of b1e7e849 refuses those, so until then no refusal counts as a denial. Whoever holds a quorum of an old epoch's addresses still gets the pass (known-27).

**Test.** `no_whole_pass_is_shown_before_a_quorum_has_confirmed_an_old_epoch`, in each SDK.

**Cost.** A client that has never heard a quorum cannot read from private validators of b1e7e849.
