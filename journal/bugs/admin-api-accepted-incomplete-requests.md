# The admin API accepted incomplete requests

Found in a review of the code by a model that wrote none of it.

## Symptom

`/api/keys/rotate` without `grace_millis` expired the key at once. A null scope gave 500. `shard
move` claimed to have replaced a node that was no voter.

## Cause

An absent primitive became 0, and the elements of the scope list were not checked. A move has no
state, so its last step looks like a request with a wrong source.

## Fix

The first two get 400. The move reports only what is true of the voters; it still exits with 0, so
that it can be repeated.

## Test

`AdminIT.refusesANullScopeAndARotationWithoutAGracePeriod` and `claimsNoMoveOfANodeThatIsNoVoter`.

## Cost

A caller that relied on the default of 0 must send it.
