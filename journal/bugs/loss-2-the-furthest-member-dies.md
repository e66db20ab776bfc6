# loss-2: the furthest member dies during the roll call, and `--without` does not help (open)

**Found by** an attempt from outside to break [the new recovery](../accepting-a-loss.md).

**How it shows.** Three members wait for the fourth. It shows its certificates, and dies before its blocks are fetched. They accept the loss again without it, and stay in `starting`.

**Cause,** by reading. Their first pledge has synced those certificates, and a clean stop archives them. `accept-loss` drops no certificate, so they wait for blocks that nobody has.

**Not tried.** A fix must drop such certificates, and also final blocks whose batches nobody has, without dropping any that another remaining member could supply. The store cannot cut its log back.

**The way out** is in the manual: empty folders, and the new endings moved aside.

**Test.** `losses::s11_the_members_can_go_on_without_one_that_dies_before_its_blocks_are_fetched`, which is expected to fail.
