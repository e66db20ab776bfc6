# clients-42: the gateway called a second invoice paid if the UETR had no letter

**How it showed.** In the review of clients-25. With a UETR such as `00000000-0000-4000-8000-000000000001`, a transaction with another `EndToEndId` matched the first one's memo, so it would get `ACSC` and no money.

**Cause.** An older memo may be made from a UETR in capitals, and is compared only by the hash of its terms. A UETR of digits is the same in capitals, so a new memo passed that test too.

**Fix.** That comparison is made only if the capitals differ.

**Tests.** `anotherInvoiceIsToldApartEvenIfTheUetrHasNoLetter`. `anOlderMemoIsStillRecognizedByItsTerms` covers the older memos, which had no test.

**Cost.** None.
