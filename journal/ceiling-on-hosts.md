# The ceiling on hosts

[Version 3](version-3-on-hosts.md) carried 188,000 transfers a second on hosts of 4 vCPUs, where 0ee91255 had carried 266,000 on others.

## The questions

One machine shares one disk and one page cache among its validators, and has no virtual network card. So it cannot say what fills a host.

1. With 16 hosts, which each move the same bytes as one of 100: what do 0ee91255 and 48063309 carry on the same hosts, and where does the time go, the kernel's included?
2. With 100: what do the changes that follow from that gain, at 150,000 and at 300,000 a second? Do uneven traffic, bursts, faults and 100 million accounts stay within their targets?
3. The tunnel that gives these hosts their round trips turned out to take a third of each. So with 100 hosts of 8 vCPUs, and each validator held to 4 of them: is 300,000 a second carried then?
