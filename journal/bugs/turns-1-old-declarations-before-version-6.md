# turns-1: before version 6, an amendment can count on a member that has failed

**Found** by reading, while [core-3](core-3-ready-without-a-signer.md) was mended.

**How it shows.** A member declares itself ready, and then fails or is stopped. An order to go without another, or a newcomer's declaration, then completes the amendment. If more than f of the next committee are out, payments wait until one is back. Nothing is lost.
A newcomer that has declared and failed does the same, and so does the last declaration if a member of the earlier release makes it.

So does a move whose new machine has failed ([steps-1](steps-1-a-move-on-an-old-declaration.md)).

**Cause.** In versions 3 to 5, a declaration counts for ever.

**Fix.** That is a rule of execution, which G16 and G17 end in version 6. Below it, this build takes and declares for only an amendment that raises the version ([G18](../old-versions-only-upgrade.md)). That one is safe, since the quorum that orders it stays.

**What is left.** A move that the old program has declared ready takes effect when G11's interval ends, with no further entry. And a validator of the old program still batches an order to go without.
Only a refusal to order blocks could keep those out, which is the halt itself. So the upgrade's steps say to finish every pending change first.

**Tests.** `g18_no_committee_is_seated_on_old_declarations`, and `g18_version_5_lacks_g16_and_so_takes_only_what_raises_the_version`.
