# ports-15: one or two strangers could put all strangers in debt for reads

**How it showed.** By reading, in the review of limits-26. A page of batches is paid in advance as 129 reads, and can cost over 1,024 if it names one small batch again and again.
A stranger can begin two such pages at once, and all strangers together have 1,600 reads a second. So two addresses could have all others refused for 1.5 s in every 10.

**Cause.** The rest of the price was charged to the shared quota too, in one lump. That is ports-2 again, on another meter.

**Fix.** Only the client's own quota pays more than was paid in advance.

**Test.** `a_page_that_costs_more_than_was_paid_puts_no_other_stranger_in_debt`, which fails without the fix.

**Cost.** Very many addresses together can read 12 such pages a second, where they could read fewer than two.

**Review.** By reading, no other charge puts the shared rate in debt by more than one page. But small reads could starve large pages, which was [ports-30](ports-29-attacks-from-all-sides.md#ports-30-small-reads-can-starve-large-pages).
