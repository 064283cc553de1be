# An operation ended before its `--timeout`

Found by a model that read the code.

**Symptom.** A command such as `rolling-restart --timeout 10min` failed after two minutes of 503 answers.

**Cause.** `OperationCommand` applied its fixed outage timeout whatever the option said.

**Fix.** The two minutes apply only without `--timeout`.

**Test.** `OperationCommandTest`. Without the fix, both cases with `--timeout` end with the 503.
