# Where the time goes

## The question

With 100 validators on 100 hosts at 150,000 transfers a second, which phase holds a receipt up, calm and with a third down? How far is that from what the round trips allow, and which hosts are last, and why?
One machine cannot say: its 32 cores carry a tenth of that load with 100 validators, and they share one disk.
