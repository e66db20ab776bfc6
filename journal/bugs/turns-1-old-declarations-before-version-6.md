# turns-1: before version 6, an amendment can count on a member that has failed (open)

**Found** by reading, while [core-3](core-3-ready-without-a-signer.md) was mended.

**How it shows.** A member declares itself ready, and then fails or is stopped. An order to go without another, or a newcomer's declaration, then completes the amendment. If more than f of the next committee are out, payments wait until one is back. Nothing is lost.
A newcomer that has declared and failed does the same, and so does the last declaration if a member of the earlier release makes it.

So does a move whose new machine has failed ([steps-1](steps-1-a-move-on-an-old-declaration.md)).

**Cause.** In versions 3 to 5, a declaration counts for ever.

**Why it is open.** That is a rule of execution, and validators of the earlier release execute it too. Members hold their own declarations back, which covers an amendment that the last member completes. But anybody may submit an order to go without, and guests neither cast nor hear votes.
G16 and G17 end it in version 6. An amendment that only raises the version is safe from it, since the quorum that orders it stays.

**Why no rule outside execution is enough.** A move that is declared ready takes effect when G11's interval ends, with no further entry. So once its machine has failed, only a refusal to order blocks could keep it out, which is the halt itself.
Members could refuse to batch an order to go without, or a guest's declaration. But one member of the earlier release batches it, and all must then execute it. We did not build that.

**Test.** `g16_does_not_hold_on_version_5`, which is expected to fail.
