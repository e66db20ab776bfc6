# ledgerrun-3: one key uses up a reference with a rejected hold (no bug)

**Found by** a test from outside that checked its record against every promise.

**How it showed.** One key of a policy, with no daily limit, placed a hold that its own wallet resolves, for more than the balance. The ledger kept the rejection. Two other keys' payment under that reference then got `duplicate_reference`.

**Why it is no bug.** E30 lets a lone key give exactly that order, as its maker. With a smaller sum it is applied, and uses up the reference as well. So the rejection gives the key no power that it lacked.
The maker has been told a final "no", and that must outlast its outbox (known-9). Not to keep it would take a false reason, such as `approval_required` for an order that needs no approval.

**What was wrong** is the reason that E33 gave, which said "one approver" where it meant an order that its signers may not give. That is reworded.
