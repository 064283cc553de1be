# The map's size limit counted characters and refused rotations

Found in a review of the code by a model that wrote none of it.

## Symptom

A full map could still grow by replacing ASCII with longer UTF-8 characters, and it refused `key
rotate`.

## Cause

`MapUpdater` compared string lengths, and counted a rotation's new key as growth.

## Fix

It compares bytes. Expiring keys do not count within a margin of 256 KiB.

## Test

`LargeMapTest.limitCountsBytesInsteadOfCharacters` and `fullMapPermitsARotationButNoNewKeyExceptForAdmins`.

## Cost

The map may exceed 4 MiB by that margin until rotated keys expire.
