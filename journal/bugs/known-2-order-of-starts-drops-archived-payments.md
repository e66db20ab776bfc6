# known-2: after `accept-loss`, the order of starts drops archived payments

**Found by** a test of the known limits on real processes.

**How it showed.** All four crashed just after one had archived a cut, lost their folders, and ran `accept-loss`. That member started 30 s late. The others had gone on without 100 of 100 archived, acked payments.

**Cause.** The handshake needs only a quorum (S6), because one honest member of it remembers. After a loss none may. Only advice in the manual said to start the furthest member first.

**Fix.** S11: such a validator waits until every member has shown what it holds, or is named by `--without`. `/ready` says for whom. [The decision](../accepting-a-loss.md) has the costs.

**What remains.** What no archive and no data folder holds is gone: up to ten minutes (A1).

**Test.** `losses::s11_the_member_with_the_furthest_archive_may_start_last`.
