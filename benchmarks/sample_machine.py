"""Writes one JSON line per second with a machine's counters, for time_report.py.

Usage: sample_machine.py HOST_LIST LINE_INDEX PID_FILE CA_FILE [ADMIN_ENDPOINT]

Each line has the kernel's and the node's cumulative counters, and the round trips of UDP echoes to
the machine's own region and to the home region. machines.sh starts it, with the key in its
environment.
"""

import base64
import json
import multiprocessing
import os
import re
import socket
import ssl
import struct
import sys
import time
from collections import Counter
from contextlib import suppress
from http.client import HTTPException, HTTPSConnection
from itertools import cycle
from pathlib import Path
from queue import Empty
from urllib.parse import urlsplit

ECHO_PORT = 8999
ECHO_INTERVAL_SECONDS = 0.02
PEER_COUNT = 4
PROBE = struct.Struct("?d")
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


def serve_echoes() -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        # Several lines of the host list may share a machine.
        server.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
        server.bind(("", ECHO_PORT))
        while True:
            server.sendto(*server.recvfrom(PROBE.size))


def measure_echoes(
    peers: list[tuple[bool, str]], results: "multiprocessing.Queue[tuple[bool, float]]"
) -> None:
    """Probes the peers in turn. A peer is whether it is in another region, and its address."""
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        for is_distant, address in cycle(peers):
            client.sendto(PROBE.pack(is_distant, time.monotonic()), (address, ECHO_PORT))
            deadline = time.monotonic() + ECHO_INTERVAL_SECONDS
            with suppress(TimeoutError):
                while (timeout := deadline - time.monotonic()) > 0:
                    client.settimeout(timeout)
                    was_distant, sent_time = PROBE.unpack(client.recv(PROBE.size))
                    results.put((was_distant, round((time.monotonic() - sent_time) * 1000, 1)))


def choose_peers(host_list: Path, line_index: int) -> list[tuple[bool, str]]:
    lines = [line.split() for line in host_list.read_text().splitlines()]
    region, home_region = lines[line_index][1], lines[0][1]
    nodes = [line for line in lines[line_index + 1 :] + lines[:line_index] if line[2] != "load"]
    local = [(False, host) for host, other, _ in nodes if other == region][:PEER_COUNT]
    distant = [
        (True, host)
        for host, other, roles in nodes
        if other == home_region != region and "index" in roles
    ][:PEER_COUNT]
    return [(is_distant, socket.gethostbyname(host)) for is_distant, host in local + distant]


def read_fields(path: str) -> list[list[str]]:
    return [line.split() for line in Path(path).read_text().splitlines()]


def read_kernel_counters() -> dict[str, float]:
    counters: dict[str, float] = {
        f"cpu_{state}": int(ticks) / TICKS_PER_SECOND
        for state, ticks in zip(CPU_STATES, read_fields("/proc/stat")[0][1:], strict=False)
    }
    for resource in ("cpu", "io", "memory"):
        with suppress(OSError):
            total = read_fields(f"/proc/pressure/{resource}")[0][-1]
            counters[f"pressure_{resource}"] = int(total.removeprefix("total=")) / 1e6
    busiest_disk = max(read_fields("/proc/diskstats"), key=lambda fields: int(fields[9]))
    counters["disk_read_bytes"] = int(busiest_disk[5]) * 512
    counters["disk_written_bytes"] = int(busiest_disk[9]) * 512
    counters["disk_busy"] = int(busiest_disk[12]) / 1000
    # A tunnel's traffic also passes the device below it, so interfaces must not be summed.
    interfaces = [fields for fields in read_fields("/proc/net/dev")[2:] if fields[0] != "lo:"]
    counters["received_bytes"] = max((int(fields[1]) for fields in interfaces), default=0)
    counters["sent_bytes"] = max((int(fields[9]) for fields in interfaces), default=0)
    names, values = (fields for fields in read_fields("/proc/net/snmp") if fields[0] == "Tcp:")
    for name in ("OutSegs", "RetransSegs"):
        counters[f"tcp_{name}"] = int(values[names.index(name)])
    return counters


def read_process_counters(pid_file: Path) -> dict[str, float]:
    """Returns the node's CPU seconds, and by thread name the seconds running and runnable."""
    counters: dict[str, float] = {}
    with suppress(OSError):
        process = Path("/proc", pid_file.read_text().strip())
        fields = (process / "stat").read_text().rpartition(")")[2].split()
        counters["node_user"] = int(fields[11]) / TICKS_PER_SECOND
        counters["node_system"] = int(fields[12]) / TICKS_PER_SECOND
        nanoseconds: Counter[str] = Counter()
        for thread in (process / "task").iterdir():
            with suppress(OSError):
                name = re.sub(r"[-#]?\d+", "", (thread / "comm").read_text().strip())
                running, runnable, _ = (thread / "schedstat").read_text().split()
                nanoseconds[f"running {name}"] += int(running)
                nanoseconds[f"runnable {name}"] += int(runnable)
        counters |= {name: round(value / 1e9, 3) for name, value in nanoseconds.items()}
    return counters


def read_metrics(connection: HTTPSConnection) -> dict[str, float]:
    """Returns the node's metrics, summed over all labels but a histogram's bound."""
    key = f"{os.environ['AWS_ACCESS_KEY_ID']}:{os.environ['AWS_SECRET_ACCESS_KEY']}"
    headers = {"Authorization": "Basic " + base64.b64encode(key.encode()).decode()}
    try:
        connection.request("GET", "/metrics", headers=headers)
        text = connection.getresponse().read().decode()
    except (OSError, HTTPException):
        connection.close()
        return {}
    metrics: dict[str, float] = {}
    for name, labels, value in re.findall(r"^homeward_(\w+)(\S*) (\S+)$", text, re.MULTILINE):
        series = name + labels if labels.startswith("{le=") else name
        metrics[series] = metrics.get(series, 0) + float(value)
    return {series: round(value, 3) for series, value in metrics.items() if value}


def main() -> None:
    host_list, line_index, pid_file, ca_file, *admin_endpoint = sys.argv[1:]
    echoes: multiprocessing.Queue[tuple[bool, float]] = multiprocessing.Queue()
    peers = choose_peers(Path(host_list), int(line_index))
    # Separate processes keep the interpreter's lock out of the round trips.
    multiprocessing.Process(target=serve_echoes, daemon=True).start()
    multiprocessing.Process(target=measure_echoes, args=(peers, echoes), daemon=True).start()
    context = ssl.create_default_context(cafile=ca_file)
    connections = [
        HTTPSConnection(urlsplit(endpoint).netloc, timeout=2, context=context)
        for endpoint in admin_endpoint
    ]
    while True:
        time.sleep(1 - time.time() % 1)
        sample_time = time.time()
        counters = read_kernel_counters() | read_process_counters(Path(pid_file))
        for connection in connections:
            counters |= read_metrics(connection)
        round_trips: dict[str, list[float]] = {"local": [], "distant": []}
        with suppress(Empty):
            while True:
                is_distant, millis = echoes.get_nowait()
                round_trips["distant" if is_distant else "local"].append(millis)
        sample = {"time": sample_time, "counters": counters, "echo_ms": round_trips}
        print(json.dumps(sample, separators=(",", ":")), flush=True)


if __name__ == "__main__":
    main()
