# The shape of the client API

## The problem

One validator must take 100,000 transfers a second without spending a core on talking, and must let
strangers in, because a client that fails over has no account with the next firm.

## Streams, with no batching timer

Both ends put whatever has gathered in their queue into one message. At a light load that is one
transfer and no wait; at a heavy load the messages grow by themselves. Receipts are grouped by block,
so its signature travels once a message, and the SDK verifies it once a process. There is one task
for each stream and none for a transfer.

With all of 100,000 a second offered to one of 4 validators (`tidewater-lab bench --validators 4
--rate 100000 --seconds 10 --wallets 100000 --hot-spot 0:1`), the API's threads took 0.5 µs a
transfer in the mean validator. That is 2 µs for each transfer that enters, or 0.2 of a core. The
whole load generator, signing included, took about 8.5 µs a transfer at 150,000 a second. Both were
measured on a machine that was busy with other work. We built no alternative to compare with.

## "Expired" is not an answer to a submission

It takes a signature from each of 34 validators, at about 180 µs each: 6 ms for one transfer, against
a budget of 13 µs in each validator. Transfers expire in bulk just when the network is overloaded. So a
pipeline ends such a transfer as refused or unanswered, and the proof is gathered for those who ask.

## Bounding what a stranger costs

Counting open calls is not enough. HTTP/2 lets a client ask for a page of the log and never take it,
and by then the handler has returned. Each chunk of a response therefore holds its call's place in the
quota until it has been written.

Nor can a full connection table turn newcomers away, since nobody is known before their first
request, and idle strangers would lock out the firm's own systems. The stranger with the most
connections loses its oldest instead.

Strangers share one more quota, eight times that of each. That bounds their memory, and means that
eight addresses can shut other strangers out of one validator. We saw no way to have both.

## Python speaks HTTP

That leaves it with three dependencies and no generated code, and makes it a second
implementation of [formats.md](../docs/spec/formats.md) and a user of the HTTP API. It passed the Rust code's test vectors on
its first run.
