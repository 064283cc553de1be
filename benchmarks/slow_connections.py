"""The client of slow-connections.sh. Takes an HTTP endpoint, a connection count and a mode."""

import asyncio
import json
import random
import socket
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from urllib.parse import urlsplit

import boto3

PIECE_SIZE = 2000
PIECE_COUNT = 10
PIECE_INTERVAL_SECONDS = 5
RAMP_UP_SECONDS = 10
PROBE_INTERVAL_SECONDS = 0.05
READ_CONCURRENCY = 200
VIDEO_SIZE = 50_000_000
VIEWER_READ_SIZE = 16_384


class Client:
    """Sends each request on a connection of its own."""

    def __init__(self, endpoint: str) -> None:
        self.address = urlsplit(endpoint)
        self.signer = boto3.client("s3", endpoint_url=endpoint)

    def create_head(self, method: str, name: str, size: int) -> bytes:
        parameters = {"Bucket": "clips", "Key": f"{self.address.port}/{name}"}
        url = urlsplit(self.signer.generate_presigned_url(f"{method.lower()}_object", parameters))
        return (
            f"{method} {url.path}?{url.query} HTTP/1.1\r\nHost: {url.netloc}\r\n"
            f"Content-Length: {size}\r\nConnection: close\r\n\r\n"
        ).encode()

    async def send(self, head: bytes, pieces: list[bytes]) -> tuple[str, bytes]:
        """Returns the status, or the name of the failure, and the body."""
        try:
            reader, writer = await asyncio.open_connection(self.address.hostname, self.address.port)
            writer.write(head)
            for index, piece in enumerate(pieces):
                if index > 0:
                    await asyncio.sleep(PIECE_INTERVAL_SECONDS)
                writer.write(piece)
            response = await reader.read()
            writer.close()
        except OSError as error:
            return type(error).__name__, b""
        return response[9:12].decode(), response.partition(b"\r\n\r\n")[2]


def create_pieces(index: int) -> list[bytes]:
    generator = random.Random(index)
    return [generator.randbytes(PIECE_SIZE) for _ in range(PIECE_COUNT)]


async def upload_slowly(client: Client, connection_count: int) -> list[str]:
    size = PIECE_SIZE * PIECE_COUNT
    heads = [client.create_head("PUT", str(index), size) for index in range(connection_count)]

    async def upload(index: int) -> str:
        await asyncio.sleep(RAMP_UP_SECONDS * index / connection_count)
        return (await client.send(heads[index], create_pieces(index)))[0]

    return await asyncio.gather(*map(upload, range(connection_count)))


async def download_slowly(client: Client, connection_count: int) -> list[str]:
    """Each viewer reads the start of one video, and then disconnects."""
    video = random.randbytes(VIDEO_SIZE)
    await client.send(client.create_head("PUT", "video", VIDEO_SIZE), [video])
    head = client.create_head("GET", "video", 0)
    loop = asyncio.get_running_loop()

    async def download(index: int) -> str:
        await asyncio.sleep(RAMP_UP_SECONDS * index / connection_count)
        response = b""
        with socket.socket() as connection:
            connection.setblocking(False)
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, VIEWER_READ_SIZE)
            await loop.sock_connect(connection, (client.address.hostname, client.address.port))
            await loop.sock_sendall(connection, head)
            for _ in range(PIECE_COUNT):
                response += await loop.sock_recv(connection, VIEWER_READ_SIZE)
                await asyncio.sleep(PIECE_INTERVAL_SECONDS)
        status, body = response[9:12].decode(), response.partition(b"\r\n\r\n")[2]
        return status if status != "200" or video.startswith(body) else "wrong"

    return await asyncio.gather(*map(download, range(connection_count)))


async def read_back(client: Client, indexes: list[int]) -> list[str]:
    permits = asyncio.Semaphore(READ_CONCURRENCY)

    async def read(index: int) -> str:
        async with permits:
            status, body = await client.send(client.create_head("GET", str(index), 0), [])
        return status if status != "200" or body == b"".join(create_pieces(index)) else "wrong"

    return await asyncio.gather(*map(read, indexes))


async def probe_latency(client: Client) -> list[float]:
    """Returns sorted milliseconds, from the scheduled time. A failed PUT counts as infinite."""
    pieces = [b"".join(create_pieces(0))]
    probe_count = int(PIECE_COUNT * PIECE_INTERVAL_SECONDS / PROBE_INTERVAL_SECONDS)
    heads = [client.create_head("PUT", f"probe-{n}", len(pieces[0])) for n in range(probe_count)]
    start = time.monotonic() + RAMP_UP_SECONDS

    async def probe(index: int) -> float:
        scheduled = start + index * PROBE_INTERVAL_SECONDS
        await asyncio.sleep(scheduled - time.monotonic())
        status, _ = await client.send(heads[index], pieces)
        return (time.monotonic() - scheduled) * 1000 if status == "200" else float("inf")

    return sorted(await asyncio.gather(*map(probe, range(probe_count))))


def run_probes(endpoint: str) -> list[float]:
    return asyncio.run(probe_latency(Client(endpoint)))


def main() -> None:
    endpoint, connection_count = sys.argv[1], int(sys.argv[2])
    is_upload = sys.argv[3] == "upload"
    client = Client(endpoint)
    # A process of its own, so that the slow transfers do not delay the probes in the client.
    with ProcessPoolExecutor(max_workers=1) as executor:
        probes = executor.submit(run_probes, endpoint)
        transfer = upload_slowly if is_upload else download_slowly
        statuses = asyncio.run(transfer(client, connection_count))
        latencies = probes.result()
    saved = [index for index, status in enumerate(statuses) if is_upload and status == "200"]
    reads = asyncio.run(read_back(client, saved))
    report = {
        "slow_transfers": Counter(statuses),
        "read_back": Counter(reads),
        "probe_p50_ms": round(latencies[len(latencies) // 2], 1),
        "probe_p99_ms": round(latencies[len(latencies) * 99 // 100], 1),
    }
    print(json.dumps(report))
    sys.exit("wrong" in statuses or reads != ["200"] * len(saved))


if __name__ == "__main__":
    main()
