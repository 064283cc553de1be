# BBR was silently missing

A lead from a review of the code by a model that wrote none of it.

## Symptom

On a host that had not loaded `tcp_bbr`, transfers between regions used the kernel's default
congestion control, which collapses under packet loss on a long link. Only a debug line said so.

## Cause

The kernel loads a congestion control module only for a process with `CAP_NET_ADMIN`, which the
shipped unit does not grant. Once loaded, BBR is open to every user.

## Fix

The unit runs `modprobe tcp_bbr` as root before the node starts. A node whose kernel still refuses
sets `homeward_link_bbr_refused`, and `status` names it.

## Test

`SocketTuningTest` asks the real kernel for an algorithm that does not exist. A local cluster whose
`setsockopt` was made to refuse `bbr` showed the warning, and none without that. The unit passed
`systemd-analyze verify`, but has not run under systemd.
