# The migration script could ignore the profiles' endpoints

Found by an independent tester, a model that wrote none of the code, by reading botocore. Before 1.28, which Debian 12 lacks, boto3 ignores `endpoint_url` in a profile and addresses Amazon S3. Later versions prefer `AWS_ENDPOINT_URL` to the profile, so with equal bucket names the check could compare one store with itself.

**Fix.** `examples/migrate.py` passes each profile's `endpoint_url` to its client.

**Test.** `client-tests/run migration_recipe` sets `AWS_ENDPOINT_URL` to a wrong URL.
