# A founding request reached another node

**Symptom.** On one core, `homeward dev` ended with "The request is not signed with the ca.key of this cluster". `init` has the same code.

**Cause.** The request signs the nonce of the node that was asked first. Before each call, the admin client moves on from a node that
does not answer a probe within 2 s, so on a slow machine the request went to a node with another nonce.

**Fix.** The second call goes to the node of the first, or fails as unavailable and is repeated from the start.

**How it was found.** A CI run on a new virtual machine was 2.4 to 3.5 times slower than usual in its first 800 s. Both client jobs ended after 200 s, and five cluster
tests failed, with causes that the kept output did not include. We ran those five on one core each. Whether this bug was among the causes is unknown.
On another new machine the host's steal rose to 28% while the tests first touched their memory, 41 GB of it for the client jobs. They no longer touch their heaps in advance.

**Independent check.** A tester, a model, put a proxy before one of five real nodes. `init` founded one cluster when that node fell silent after
its nonce, lost its answer, or got the request late or beside the repeated one. But a restart of the node between the two calls
gave the same false message. After a refusal, `init` now asks that node for its nonce again, and starts over if it has changed
(`ClusterBootstrapperTest`, which failed before).
