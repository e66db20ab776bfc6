# Which height a client should trust

A statement is proven complete by two signed counts ([api.md](../docs/spec/api.md#statements)). That is only as good as the closing balance is recent, and the SDKs used to take the height from the first validator to answer. It could name
an old one, and f+1 honest validators would sign it. They now take the (f+1)th highest of a quorum's heights, never go below a receipt that they have seen, and refuse what is over 20 s old. That costs 2f+1 small
calls for each balance. The other way, trying f+1 validators' heights from the highest down, is cheaper on a good day, but lets each liar cost a round of waiting.

Under 5,000 transfers a second to one wallet, just after a validator was killed, the command proved a statement of the last 3 s, with 16,576 lines. One of 150,001 lines took 4.9 s.
The tests put a liar in front of each SDK that drops two transfers which cancel, so that the balances alone would add up.
