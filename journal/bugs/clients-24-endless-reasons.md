# clients-24: Java and Python kept a liar's reasons, whatever their size

**How it showed.** By reading, as a sibling of clients-2. While honest validators said `busy`, each liar could add 16 MB to a client's memory in every round of its retries, until the transfer ended.

**Cause.** Objections are counted by reason, and any text was a reason. Rust reads reasons into a fixed type.

**Fix.** A reason must be a name of at most 64 characters. Anything else is a lie.

**Tests.** `aReasonThatIsNoNameIsNotKept`, and its namesake in Python. They show that such a reason is not taken. The heap was not measured.

**Cost.** None.

**Review.** Parsing itself swelled, and Java kept field names: see [clients-29](clients-29-answers-that-swell.md) and [clients-30](clients-30-java-keeps-field-names.md).
