"""Prints where the time of a run of machines.sh went, from the samples of sample_machine.py.

Usage: time_report.py OUTPUT_DIRECTORY...
"""

import json
import lzma
import math
import re
import sys
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

BUSY_STATES = ("cpu_user", "cpu_nice", "cpu_system", "cpu_irq", "cpu_softirq")
ALL_STATES = (*BUSY_STATES, "cpu_idle", "cpu_iowait", "cpu_steal")
SLOWEST_COUNT = 3
# A machine has finished its part of the drain when less than this share of its bytes is left.
FINISHED_SHARE = 0.001
# The role that sends each hop's echo, and the echo's kind.
UPLOAD_HOPS = (("load", "local"), ("gateway", "local"), ("gateway", "distant"), ("index", "local"))


@dataclass
class Interval:
    """A machine's samples between two times."""

    name: str
    group: str
    samples: list[dict[str, Any]]

    def slice(self, start: float, end: float) -> "Interval":
        times = [sample["time"] for sample in self.samples]
        first, last = bisect_left(times, start), bisect_left(times, end)
        return Interval(self.name, self.group, self.samples[first : last + 1])

    def get_series(self, counter: str) -> list[tuple[float, float]]:
        """Returns the counter's increase at each sample. A killed node's samples lack it."""
        first: float = self.samples[0]["counters"].get(counter, 0)
        return [
            (sample["time"], sample["counters"][counter] - first)
            for sample in self.samples
            if counter in sample["counters"]
        ]

    def get_increase(self, *counters: str) -> float:
        return sum(series[-1][1] for series in map(self.get_series, counters) if series)

    def get_rate(self, *counters: str) -> float:
        seconds: float = self.samples[-1]["time"] - self.samples[0]["time"]
        return self.get_increase(*counters) / seconds

    def get_echoes(self, kind: str) -> list[float]:
        return [millis for sample in self.samples[1:] for millis in sample["echo_ms"][kind]]

    def list_counters(self) -> set[str]:
        return {counter for sample in self.samples for counter in sample["counters"]}

    def describe(self) -> str:
        return (
            f"{self.name}: node {self.get_rate('node_user', 'node_system'):.2f} cores, "
            f"{self.get_rate('cpu_steal'):.2f} stolen, "
            f"disk {self.get_rate('disk_busy'):.0%} busy, "
            f"{self.get_rate('received_bytes') / 125e6:.2f} Gbps in, "
            f"{self.get_rate('sent_bytes') / 125e6:.2f} out, "
            f"local echo p99 {get_percentile(self.get_echoes('local'), 0.99):.0f} ms"
        )


def get_percentile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(share * len(ordered)) - 1] if ordered else math.nan


def format_spread(values: list[float], shares: tuple[float, ...] = (0.5, 0.9, 1)) -> str:
    return " / ".join(f"{get_percentile(values, share):.1f}" for share in shares)


def read_machine(directory: Path) -> Interval:
    with lzma.open(directory / "samples.jsonl.xz", "rt") as lines:
        samples = [json.loads(line) for line in lines if line.endswith("\n")]
    name, group = (directory / "machine").read_text().strip().split(" ", 1)
    return Interval(name, group, samples)


def print_utilization(machines: list[Interval]) -> None:
    def get_total(*counters: str) -> float:
        return sum(machine.get_rate(*counters) for machine in machines)

    count, cores = len(machines), get_total(*ALL_STATES)
    node_cores = get_total("node_user", "node_system")
    print(
        f"  of {cores:.0f} cores: node {node_cores:.1f} ({get_total('node_system'):.1f} in the "
        f"kernel), other processes {get_total(*BUSY_STATES) - node_cores:.1f}, "
        f"stolen {get_total('cpu_steal'):.1f}, idle {get_total('cpu_idle', 'cpu_iowait'):.1f}\n"
        f"  per machine: a thread waited for a core {get_total('pressure_cpu') / count:.0%} of the "
        f"time and for the disk {get_total('pressure_io') / count:.0%}; disk "
        f"{get_total('disk_busy') / count:.0%} busy, "
        f"{get_total('disk_written_bytes') / count / 1e6:.0f} MB/s written, "
        f"{get_total('disk_read_bytes') / count / 1e6:.0f} read; "
        f"{get_total('tcp_RetransSegs') / max(1, get_total('tcp_OutSegs')):.2%} retransmitted"
    )
    for direction in ("received", "sent"):
        rates = [machine.get_rate(f"{direction}_bytes") / 125e3 for machine in machines]
        print(f"  Mbps {direction}, median / 90% / last machine: {format_spread(rates)}")
    for kind in ("local", "distant"):
        if echoes := [millis for machine in machines for millis in machine.get_echoes(kind)]:
            print(f"  {kind} echo, p50 / p99 ms: {format_spread(echoes, (0.5, 0.99))}")
    counters = set().union(*(machine.list_counters() for machine in machines))
    threads = [name.removeprefix("running ") for name in counters if name.startswith("running ")]
    threads.sort(key=lambda thread: -get_total(f"running {thread}"))
    if threads:
        print(
            "  cores running + runnable: "
            + ", ".join(
                f"{name} {get_total(f'running {name}'):.1f} + {get_total(f'runnable {name}'):.1f}"
                for name in threads[:8]
            )
        )


def print_slowest(
    title: str, machines: list[Interval], measure: Callable[[Interval], float | None]
) -> None:
    """Prints the spread of a measure over the machines that have it, and who was last."""
    results = [(value, machine) for machine in machines if (value := measure(machine)) is not None]
    if results:
        results.sort(key=lambda result: -result[0])
        spread = format_spread([value for value, _ in results])
        print(f"  {title}, median / 90% / last machine: {spread}")
        for value, machine in results[:SLOWEST_COUNT]:
            print(f"    {value:.1f} {machine.describe()}")


def get_sync_p99_millis(machine: Interval) -> float | None:
    """Returns the p99 of the nearby write, interpolated within its histogram's bucket."""
    prefix = "gateway_sync_wait_seconds"
    target_count = 0.99 * machine.get_increase(f"{prefix}_count")
    buckets = sorted(
        (float(match[1]), machine.get_increase(counter))
        for counter in machine.list_counters()
        if (match := re.fullmatch(prefix + r'_bucket\{le="([\d.]+)"\}', counter))
    )
    lower_bound, lower_count = 0.0, 0.0
    for bound, count in buckets:
        if count >= target_count > 0:
            share = (target_count - lower_count) / (count - lower_count)
            return 1000 * (lower_bound + share * (bound - lower_bound))
        lower_bound, lower_count = bound, count
    return 1000 * lower_bound if target_count else None


def get_drain_seconds(machine: Interval) -> float | None:
    for counter in ("relocation_synced_bytes_total", "link_paced_bytes_total"):
        series = machine.get_series(counter)
        if series and (total := series[-1][1]) > 1e6:
            end = next(time for time, value in series if value >= total * (1 - FINISHED_SHARE))
            return end - series[0][0]
    return None


def print_upload_limit(groups: dict[str, list[Interval]]) -> None:
    """Prints the sum of the bare echoes on an upload's path, which excludes its two syncs."""
    hops = [
        [
            millis
            for group, members in groups.items()
            if role in group
            for member in members
            for millis in member.get_echoes(kind)
        ]
        for role, kind in UPLOAD_HOPS
    ]
    median, p99 = (sum(get_percentile(hop, share) for hop in hops) for share in (0.5, 0.99))
    print(f"Echoes on an upload's path, sum of the p50s / of the p99s: {median:.1f} / {p99:.1f} ms")


def print_phase(name_file: Path, machines: list[Interval]) -> None:
    name = name_file.read_text().strip()
    start, end = map(float, name_file.with_suffix(".times").read_text().split())
    print(f"== {name_file.stem}: {name}")
    groups: dict[str, list[Interval]] = defaultdict(list)
    for machine in machines:
        if len((interval := machine.slice(start, end)).samples) > 1:
            groups[machine.group].append(interval)
    for group, members in groups.items():
        print(f"{group}: {len(members)} machines")
        if name.startswith("0 "):
            print_slowest("seconds until drained", members, get_drain_seconds)
            durations = [seconds for seconds in map(get_drain_seconds, members) if seconds]
            # Utilization is counted until 90% of the machines have finished.
            busy_end = start + get_percentile(durations, 0.9) if durations else end
            members = [member.slice(start, busy_end) for member in members]
        else:
            print_slowest("p99 of the nearby write in ms", members, get_sync_p99_millis)
        print_utilization([member for member in members if len(member.samples) > 1])
    if not name.startswith("0 "):
        print_upload_limit(groups)
    synced_rate = sum(
        member.get_rate("relocation_synced_bytes_total")
        for members in groups.values()
        for member in members
    )
    print(f"Payload synced at home: {synced_rate / 125e6:.2f} Gbps")


def main() -> None:
    directories = [Path(argument) for argument in sys.argv[1:]]
    machines = [read_machine(directory) for directory in directories]
    name_files = directories[0].glob("phase-*.name")
    for name_file in sorted(name_files, key=lambda file: int(file.stem.removeprefix("phase-"))):
        print_phase(name_file, machines)


if __name__ == "__main__":
    main()
