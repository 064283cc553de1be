# The tus recipe confirmed corrupt or missing videos

Found by an independent tester, a model that wrote none of the code.

**How it showed.** With the documented `@tus/s3-store` server, a client saw success for a 66 MiB
video of which 16 MiB were wrong after a partition of 4 s, and 52 MiB after a resume in another
region. After a gateway's crash before the completion, or an expiry, it saw success and the key did
not exist.

**Cause.** The library adds up the sizes of the parts across gaps, numbers a part by what is stored
when its request starts, locks only within one process, and takes `NoSuchUpload` for a finished
upload. None of that is configurable.

**Fix.** The page uses a store of our own, `examples/tus-store.js`.

- A part's number follows from its offset in the file, and only whole parts are stored. The offset
  comes from the parts before the first gap.
- The completion carries `MpuObjectSize`. The offset reaches the size only when the object exists and
  has this upload's token.
- A lock across regions was the other option. It needs a lease, since a phone's old connection can
  stay open for minutes, and UploadPart has no condition that could fence a holder whose lease has
  ended. With fixed offsets, a second writer can only write the same bytes again.

The phone recipe on the same page took a part of the wrong size for stored, so its upload could
never complete, and it used HeadObject without naming the `read` action. It now compares the sizes.

**Cost.** One request stores its parts one after another, and the client must state the size at the
start.

**Tests.** `client-tests/run tus_recipe phone_recipe` runs the page's own blocks.

**Without the fix.** With `@tus/s3-store` in the page's block, four of the ten cases of `tus_recipe` fail: two
confirmed uploads have no key, a late request changes the offset, and a dropped upload answers 200.
