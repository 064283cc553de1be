# Two forms of mount were misread

Found by an independent tester, a model that wrote none of the code, in [an unreleased fix](unrecorded-mount-point-took-replicas.md).

| Symptom | Cause | Fix | Test in `StorageDirectoriesTest` |
|---|---|---|---|
| A bare mount point took replicas if `/etc/fstab` named it through a link, and the configuration by its real path. | Only declarations above the configured path were resolved, since another file system may hang. | Every declaration is resolved name by name, up to the first unrelated file system. A link that lies on one is still not followed. | `excludesAMountPointThatIsDeclaredThroughALink` |
| A mounted disk with an empty source was excluded. | The kernel's table was parsed like `/etc/fstab`. | It has its own pattern. | `recognizesAMountWithAnEmptySource` |

Both tests fail without the fixes. The tester also noted that masking a mount unit does not cancel its entry in
`/etc/fstab`. That stays: the fault names the file and the entry to remove.
