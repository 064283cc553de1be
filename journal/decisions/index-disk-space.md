# Room for the index

## Problem

In 0.1.0 extents left the index a fixed thirty-second of the disk, whatever its size, and nothing
refused uploads that only add rows. When a write of the index failed, the process ended. RocksDB
writes a manifest and a table when it opens, so the node could not start again, and nobody could delete
anything.

## Options

**The shard's leader refuses.** It knows only its own disk, and it cannot refuse without logging: another
copy of the same write may have been logged by its predecessor, and the gateway would release ranges
that a row refers to. A logged refusal uses the space that is short.

**Gateways refuse, from the heartbeats.** This is what we built. It needs no new command, refuses before
the body is read, and sees every voter. The news takes a second or two, which the reserve covers. One
full voter refuses nothing, like one failed voter.

**A fixed reserve** is too small for a large index and too large for a small disk. The reserve follows
what a flush, a compaction and a copy of one replica need.

**A spare file as large as the reserve** would survive any other program's writes, but Java cannot
allocate it without writing it, at every first start. 32 MiB is enough to open the databases and delete.

## What else it needed

Deleted log entries keep their space until a compaction, and a snapshot keeps every table that it links.
A replica therefore shortens its snapshot interval with the free space, and compacts the deleted part of
its log. A first version did so only below the reserve. On a 96 MB disk, the log and the write buffers
then raised the reserve until extents were refused at a third of the disk, and nothing shrank them.

The first spare file was deleted as soon as the free space was low. The program that was filling the disk
then took that too, and the node could never open its log. Now the free space must stop falling first, and
half of the file stays for a second time. A program that never stops writing still wins.
