# Three alerts misled, and one was missing

Leads from an independent tester, a model that wrote none of the code. `promtool` reproduced each.

| Alert | Fault | Fix |
|---|---|---|
| `HomewardDisksFillWithin30Minutes` | It extrapolated a region's sum. A node that went down looked like a steep trend, and one large node hid that the others were filling. | It extrapolates each node, ignores the step of a failed disk, and pages when fewer than three nodes will have room. |
| `HomewardUploadsRefused` | It missed the requests that admission sheds. | It adds both counters. |
| `HomewardIndexDiskFault` | A counter that is 1 at its first scrape never increases. | Any count in a process's first hour fires it too. |
| None | Nothing warned before a certificate expired. | `HomewardCertificateExpiresWithin180Days` |

## Test

`client-tests/alerts.test.yml`, whose five cases fail with the old rules.
`AdminIT.exportsEveryMetricThatTheAlertsUse` checks that the rules name real metrics.
