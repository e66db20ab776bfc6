# clients-23: in Java, two texts could give one reference

**How it showed.** By reading. Text that is cut in the middle of a surrogate pair, such as `INV-\ud83d`, gave the reference of `INV-?`.
An outbox would then answer a second payment with the receipt of the first, if payee and amount were the same.

**Cause.** `getBytes` writes "?" for what it cannot encode. Python raises an error, and Rust has no such text.

**Fix.** `Reference.of` refuses it.

**Test.** `halfASurrogatePairIsNoText`, which also covers the same refusal in a validator's JSON.

**Cost.** None.

**Review.** Other spellings that look the same are [clients-26](clients-26-references-that-look-the-same.md).
