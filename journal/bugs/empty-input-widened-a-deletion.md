# An empty or misplaced input widened a deletion

Found by an independent test, by a model that wrote none of the code.

**How it showed.**

- DeleteObjects with `<VersionId/>` deleted the current object.
- A lifecycle rule with `<And/>`, with `<Filter Prefix="raw/"/>`, or with the prefix as text inside `<Rule>`, expired the whole bucket.
- Without a locale, `erase --prefix users/josé/` deleted nothing and printed "complete".

**Cause.** Each parser took what was present but empty, misplaced or undecodable for absent. The JVM
decodes arguments by the locale, and replaces what it cannot decode.

**Fix.** An empty version id and an empty `And` are refused. `XmlElement.checkContent` refuses text between
elements and attributes in every request document that names its elements; namespace declarations pass.
CORS documents keep the check of names alone: stored ones are parsed again on use, and a rule cannot be
widened by omission. `bin/homeward` selects UTF-8 where the locale is ASCII, and `ArgumentChecks` refuses
an undecodable argument of any command.

**The same mistake elsewhere.** `--prefix ''`, as from an unset variable, gave `key create` the whole
bucket, and made `undelete` and `standby recover` change all keys. `--actions ,` granted the default actions. An empty
`x-amz-homeward-metadata-version-id` was ignored. All are refused now. Bucket and session policies,
`If-Match`, the parameter `versionId` and `Policy=` of AssumeRole already refused empty values.

**What the first fix broke.** A second independent test showed that minio-js writes `<VersionId/>` for every entry of a
listing, and then deleted nothing. For its `User-Agent` the element still means the current object, so an
empty id that its caller passes cannot be told apart.

**Cost.** A script that passes an empty prefix on purpose must omit the option. A rule with an empty `And` that
an earlier release has stored still selects everything.

**Tests.** `BatchDeleteTest.refusesEmptyVersionId` and `refusesMisplacedVersionId`,
`LifecycleDocumentTest.storesNoInvalidRule`, `ArgumentChecksTest`.
