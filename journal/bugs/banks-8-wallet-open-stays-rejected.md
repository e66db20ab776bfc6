# banks-8: `wallet open` could not be finished after a rejection

**Found** by a test of banks' own uses from outside.

**How it showed.** The funder was short, and was topped up. Every later run gave the first rejection.

**Cause.** Its funding had one fixed reference.

**Fix.** Each run goes through the same series of references, past those that are rejected for good. So it still funds once, with any outbox.

**Tests.** `test_a_wallet_can_be_opened_after_its_funding_was_rejected`.

**Cost.** None.
