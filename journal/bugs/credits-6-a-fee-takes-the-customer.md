# credits-6: a fee's credit got the payee's customer

**Found by** an attempt to break the fixes of the feed.

**How it showed.** Bob was paid for customer 007, and paid Carol a fee in the same payment. Only Carol's credit named the customer.

**Cause.** The fix of banks-4 took any wallet that pays on for a provider.

**Fix.** A provider pays on in another currency, or at least half of what it gets. Whoever keeps more is the payee, and what it pays on is a fee.

**Test.** That of [twice-2](twice-2-whose-customer.md), whose fix has replaced this rule.

**Cost.** None.
