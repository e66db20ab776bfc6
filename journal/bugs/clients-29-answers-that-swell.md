# clients-29: one liar's answer took 800 MiB of a client's memory

**How it showed.** An answer of 16 MB, made of nested empty lists, took 792 MiB in Java and about as much in Python. Every member is asked for its status at once, so each liar could add that much.
In Rust, 4 MB could hold two million empty records, of about 100 bytes each. That was not measured.

**Cause.** Java and Python limited an answer's bytes, and not its values. Rust counted a message's own fields, and not those of a list inside one.

**Fix.** Java and Python count the characters that can begin a value before they parse, and allow 262,144, with 1,024 more for each transfer that was sent. Rust counts the nested lists' fields too.
Python also says outright that it follows no redirect, which `urllib3` before 2.5 would do, and asks for 2.2, which is the first with `read1`. Older versions were not tried.

**Tests.** `anAnswerIsNotParsedIfThatWouldFillTheMemory`, its namesake in Python, and `a_message_that_hides_too_many_fields_in_a_nested_list_is_refused`. All failed before.

**Cost and limits.** One more pass over each answer. While it is read, a liar's answer can still take its 16 MiB a few times over, and about 100 bytes for each value that is allowed.

**Review.** Counted, not run: the fullest answer is a statement's page of 200 records, which stays under the limit with 300 validators, and the SDKs read the log line by line. `holds_a_list` names every nested list of the proto.
