# weight-1: one header's weight filled the room of all authors' pushes

**Found** by the simulator's campaign, at e1801c09: `sim --validators 100 --seeds 51000014` said that a validator held 12 MB of unchecked batches, and later 786 GB.

**Cause.** It held neither. A waiting push counted as 183 bytes for each unit of the weight in its header, and a batch of one entry may have any weight. The 786 GB are the largest weight that a header can give.
Only the check shows that a weight is false. Until then that push took all of the shared room, so other authors' pushes beyond their small reserves were dropped.
Taking it also moved the fair queue's clock by that much. An author that was waiting then went ahead of every later one for as long as it kept a push waiting.

**Fix.** A push takes at most a full batch's room and turn (D6). In its author's window and rate cap it counts as before.

**Tests.** `d6_a_false_weight_takes_no_room_from_other_authors` and `d6_a_false_weight_does_not_put_an_accomplice_first_for_good`.

The seed holds too.

**Cost.** None.
