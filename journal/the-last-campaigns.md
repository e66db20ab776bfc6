# The last campaigns before 0.1

## The questions

1. Since the redesigns of history, dissemination and credit, no commit has had more than a few thousand seeds. Earlier campaigns found one bug in about 25,000.
   The whole campaign with `--odds` has over 200,000 seeds, and would fill our one machine for several hours. What does it find on a4ad8b87, and does it hold on the code that we release?
2. Every figure of [version 4 on hosts](ceiling-on-hosts.md) is one run. On 100 hosts, in turn with 0ee91255, three times each: what are the released code's waits and CPU?
   Do the last changes shorten the tail with a third down, with liars and at a change of keys? What do bursts and slow lying leaders do?
