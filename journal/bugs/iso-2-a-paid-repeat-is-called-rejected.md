# iso-2: a paid transaction got `RJCT AM05`

**Found by** a test of the gateway from outside.

**How it showed.** A repeat named the same bank by another listed name, or had its IBAN in small letters, or `Z` after its date. A no-break space, and a file saved in another encoding, did the same.

**Cause.** The whole memo was compared, with a few guessed spellings. The bank was compared by one name.

**Fix.** Each term is compared by itself. The bank is the same if its wallet is the one that was paid. Texts are hashed without their spelling (`Spelling`), and older memos are tried in the forms that they could have.
Where the gateway cannot tell, it says `PDNG`: for an unlisted name of a bank, and for the same amount paid under that UETR by another program.

**Test.** `RepeatsTest.anotherSpellingOfAPaidTransactionIsCalledPaid` and `FinalityTest.whatWasPaidByHandUnderItsUetrIsNotRejected`.

**Cost.** An older memo hashed its message's own spelling, which cannot be recovered. So if only a name or the free text differs from such a payment, the answer is `PDNG`, and not `AM05`.
