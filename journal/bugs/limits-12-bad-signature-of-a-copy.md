# limits-12: on a raw gRPC stream, a sound transfer could get its copy's `bad_signature`

**How it showed.** By reading. The documents told clients to send one copy of an id at a time.

**Cause.** Answers name a transfer by its id, and an id leaves the signatures out.

**Fix.** A stream counts the copies of each id that are under way (`Copies`). `bad_signature` is said only to the last, and only if it was true of them all. Any other bad copy hears `pending`.
Holding those answers back, as HTTP does, would have let a client pile them up behind one slow transfer, outside its quota.

**Test.** `on_a_stream_a_sound_transfer_never_gets_the_bad_signature_of_its_copy`.

**Cost.** One entry in a hash map for each transfer in flight on a stream; the effect on throughput was not measured.
The memory plan counts 256 bytes for it. At first a map kept the size of its largest burst, for each of a client's streams: `a_stream_gives_back_the_memory_of_a_burst`.
