# Needed members, on 100 hosts

## The questions

One machine carries a tenth of the load with 100 validators, has no tunnels and no other tenants, and gives a validator other proportions of bytes, batches and signatures. So three questions need 100 hosts:

1. At full size, which functions take a validator's 1.5 cores? That decides what to make cheaper.
2. Do the changes that end the collapses in the simulator also end them there?
3. What are the final figures, in turn with a2ceeff6 on the same hosts, beside the same run at a tenth of the load?
