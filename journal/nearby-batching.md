# Batching on the gateway

**Problem.** A nearby node's CPU follows its wake-ups, about 15 per upload of 20 KB at 2,000/s.
Connections were spread evenly over four event loops, so each loop of five gateways saw an upload
every 10 ms, and sent three appends and a commit for it alone.
