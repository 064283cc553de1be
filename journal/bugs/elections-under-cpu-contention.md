# Leaders were replaced under CPU contention

It was a known issue, from CI runs and from an independent test by a model.
