# Listing capacity

## Problem

At full size, half of 370 one-key listings/s got `SlowDown`. A leader merged one listing at a time, on its
shard's thread, and a merge mostly waits for other shards. So the limit was latency, not any resource.

"Small" is five home and four nearby virtual machines of 4 cores, with two load generators, and
`machines.sh`. "+N" is ms over the round trip of 180 ms. The hosts were busy: the echo's p99 was 5 to 33 ms
in each region. "Old" is `0b684a1`. "New" is `52a5e93`, which also has other changes to admission and commits.

## Options

| Option | Result |
|---|---|
| More merges on the shard's thread | Not built. At 300 full pages/s the shard threads used 0.89 cores, against 0.36 without merges. |
| **A listing thread per node, with 8 to 64 merges by the size of recent pages** | The index refused none of 370/s in four runs. The old build lost 5 to 50%. |
| A lower priority for that thread | Not built: on a busy machine it would delay every safepoint. |
| **Infos stay encoded, sorted runs are merged, keys lose their shared prefixes** | A page went from 76 to about 50 KB on the link. The profile promised 40% less index CPU. The runs show none: 4.5 to 5.5 ms per page, against 5.3 before on other machines. |
| Fewer operations in the XML writer | 0.54 to 0.85 ms per page before, 0.63 to 0.79 after. Reverted. |
| **Listings leave the gateway loop of small uploads** | See the storm below. |

## Measurements

Three alternating runs on small:

| | Old | New |
|---|---|---|
| Refused of 370 one-key listings/s, beside 2,000 uploads/s | 21%, 50%, 5% | 0, 9%, 16% |
| 10 full pages/s beside 2,000 uploads/s, p50 | +62, +57, +31 | +28, +38, +47 |
| The same, p99 | +114, +218, +52 | +42; 2 of 94 and 5 of 89 refused |
| Served of 400 full pages/s | 40%, 32%, 82% | 92%, 83%, 90% |
| Upload p99 beside those | +58, +115, +34 | +382, +453, +117 |

The new build's refusals came from the gateway's admission control, which took the hosts' jitter for the
effect of a storm and then kept shedding. `63e833e` addresses that; these runs were not repeated with it.

The last row was a regression: the old limit had also protected the gateways. Their loop delay rose to
15 to 30 ms at p99 in the two bad runs, so listings now avoid the loop on which small uploads gather.
Afterwards, with 800 pages/s offered, three times on one warm cluster:

| Upload p99 | Without the storm | Beside it | Pages served |
|---|---|---|---|
| Small | +24, +38, +38 | +49, +55, +33 | 31%, 22%, 31% |
| `overload.sh listings`, 10 cores of a shared machine | +19, +10, +9 | +45, +21, +28 | 87%, 100%, 100% |

No upload failed and no election took place. The earlier storm met colder servers, so the move's own gain
is not isolated.

## Still missed

A full page has a p50 of +17 on small once connections are [primed](read-latency.md), but the two slowest
of 172 took a second round trip, for an unknown reason. Beside 60,000 uploads/s on 24 gateways, 34 pages had
a p50 of +56 and a maximum of +178, where one-key listings had +22 and a p99 of +50. Nearly each of those pages
was the first on its connection. Its 50 KB then take about 11 ms at the kernel's initial pacing rate, and the
gateway's code for it has hardly run.
