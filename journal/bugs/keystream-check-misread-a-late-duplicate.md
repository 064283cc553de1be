# The keystream check misread a late duplicate

**Found by** CI: `StandbySimulationTest.deliversEveryEventAcrossFailovers` reported that two attempts share a secret, after changes of timing had moved its faults.

**Cause.** The product was right. The former primary's leader logged the first copy of a commit without its mutation, since its bytes failed the durability check,
and the shard refused it because the bucket was moving. The gateway moved the ciphertext and committed it in the new home. Then a delayed duplicate of the first
commit was logged whole, and repeated the stored refusal. The checker saw its fragments for the first time, after the accepted ones, and took them for a later attempt.

**Fix.** `KeystreamInvariants` remembers when such a write was refused, and orders a duplicate by that. An attempt that was refused only after another was accepted is still a violation.
