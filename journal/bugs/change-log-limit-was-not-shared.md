# A raised `index.max_change_log_bytes` did not reach the leaders

**Found by** an independent test by a model.

**Symptom.** An operator raised the limit through one node, as the manual says. The leader detached a target at its own, lower limit, and 2,000 events were lost.

**Cause.** `SharedSettings` lacked the field.

**Fix.** It has the field from feature version 5 on. When the version rises, the highest of the nodes' values takes effect. That first publication does not count as a
changed file, or a node with an outdated one would revert the other shared settings.

**Tests.** `SettingsPublisherTest`, and `FaultyTargetTest.byteLimitInTheMapReplacesThatOfTheNode`.
