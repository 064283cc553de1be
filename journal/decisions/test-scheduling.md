# Running the tests side by side

## Problem

`.ci/run` took 30 to 43 minutes on 32 cores, and its phases ran one after another: lint, unit tests in
the order of the modules' dependencies, five clusters at a time, and then the S3 clients. Two test
classes built an earlier release while other clusters ran.

## What we measured

Single runs on a shared machine with 32 cores and a load average of 30 to 75.

| Part | Time |
|---|---|
| Unit tests under Maven, with 8 threads and 3 forks | 533 s, because a module waits for the tests of its dependencies |
| A test's cluster | 2 to 4 cores on average, and 3 to 5 GB |
| `RollingUpgradeIT`, with its build of the old release | 340 s; 258 s without |

We expected to replace many sleeps. The integration tests have five: a fault's duration, a client's
pace, and three periods in which something must not happen. None can become a wait for a condition.

## Options

1. **More forks under Failsafe.** The unit tests would still run first, module by module, and Failsafe
   cannot give a fork its own cores. Not built.
2. **One Maven call per test class.** It resolves the other modules only from a repository, and a stale
   snapshot there would be tested silently. Not built.
3. **One queue for all jobs (chosen).** Maven builds once and writes each module's class path.
   `xargs` runs JUnit's console launcher for each class, the linters and the client checks, longest first,
   each under `taskset` on four cores of its own.

With the third, a fresh clone passed in 854 s beside other builds: 154 s for both builds, and 5,477 s of
265 jobs in eight groups of cores. The groups are busy until the end, so the order has nothing more to
give. Most unit test classes use one of their four cores, which is the next thing to improve.

A single class still runs through Maven, which builds only what it needs. Both ways read
`.mvn/test.options`.

## A busy host

One CI run was up to 3.5 times slower for 800 s, and seven of its first nine cluster jobs failed. On one core we get such failures too: a cluster under checked load
then elects leaders without end, and requests get 503. Longer timeouts or a lower load would weaken the tests, and a retry would hide real failures.
So a cluster's job now starts only once the host steals less than a quarter of the cores, or after 40 s. If that never ends, about three clusters run at once in place of eight.
This helps only if the host's slowness shows as steal and grows with our own load. We saw that on one machine, and cannot cause it to test the rule.
