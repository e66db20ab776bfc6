# assay-1: a member that was moving made a good pass "forbidden", in Python and Java

**Found** by a test of private reads from outside.

**How it showed.** Two of four members had published a new URL, and had not moved yet. Python's `follow` raised `Forbidden`, although its pass was valid.

**Cause.** A former URL is shown no pass, so the honest validator there denies the read. Both SDKs counted that among the f+1 denials, against K4.

**Fix.** A denial from a former URL is only a failed call. Each answer carries where it came from, since the first call to a member that has moved cannot know that before.

**Tests.** `test_k4_a_former_url_denies_no_pass`, `k4AFormerUrlDeniesNoPass`.

**Cost.** None.
