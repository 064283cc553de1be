# A `ship_home_first` completion waited for its extent's age

Found by an independent tester, a model that wrote none of the code.

**Symptom.** On an idle link, the completion of a 1 KB part from before the setting took 12 to 28 s while the part's gateway served other uploads.

**Cause.** The completion needs the whole extent at home, and its copy ends only after the seal. Other uploads kept the extent open until `gateway.max_extent_age`.

**Fix.** A writer already reports its growing extents to the catalog. The answer now names those that a completion awaits, and the writer seals them.

**Rejected.** Accepting a home prefix that covers the part would not help while a backlog keeps the catalog from starting a stream.

**Cost.** One shorter extent per such completion.

**Test.** `LateSettingsSimulationTest.completionSealsTheOpenExtentOfAnEarlierPart`.
