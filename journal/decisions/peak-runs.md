# The peak on separate machines, with 0.4.0 beside it

## Questions that one machine cannot answer

1. At 60,000 uploads/s and 25 Gbps, why does a gateway refuse while half of the cores are idle, and which wait makes the tail?
2. What do the changes to admission, placement, the index and the data path gain against 0.4.0 on the *same* machines?
3. Does any upload fail when a nearby node and a leader are killed, and one gateway runs at half its speed?

A smaller cluster cannot answer them: the tail comes from the few slowest of many machines, and from their network at this rate.
