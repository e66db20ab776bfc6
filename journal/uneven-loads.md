# Uneven loads that we had not tried

The table of targets has one burst and one set of unequal banks. We wrote more shapes (`scripts/uneven-load`), and taught the simulator to send them.

## A named validator that drops transfers

A bank that must try its own validator first waited for it with every transfer, even after the SDK had ejected it. It now sends a second copy at once (F3).
In the dispatcher's model, p99 behind a censor fell from 3,203 to 798 ms.
