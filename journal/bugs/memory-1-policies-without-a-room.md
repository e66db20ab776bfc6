# memory-1: the bound on memory left out the policies of an older network

**Found by** a reading of [known-29](known-29-a-full-room-blocks-the-defences.md)'s fix.

**How it showed.** A network that was founded before `max_settings` existed, and never stated it, had no limit on policies. Its bound counted one place for each account, and a policy takes four. So rich strangers could take 624 bytes for each account beyond the bound, which breaks Q66.

**Cause.** The parameter's default had to keep the earlier rule, and the bound was not raised, so that those networks' validators would still start.

**Fix.** From version 6, a room that is not stated is the usual one, and the bound counts it. Wallets keep the policies that they have.

**Rejected.** To count four places for every account adds over 7 GiB with the defaults. A network of version 1 or 2 cannot state the parameter until it has raised its version, so its members would need that memory for the upgrade.

**No bug.** A member that the others went without may not start after an amendment that raises the bound. It names the setting that it needs, as N35 promises.

**Tests.** `e20_a_network_that_never_stated_its_room_for_settings_has_the_usual_one_from_version_6`, and `e20_the_bound_counts_policies_although_their_room_is_not_stated`.

**Cost.** A rule of version 6. Such a network's bound rises by 149 MiB for each currency, computed.
