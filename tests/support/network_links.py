"""A TCP proxy that is slow, closes connections or loses large packets."""

import socket
import time
from contextlib import contextmanager, suppress
from dataclasses import replace
from socketserver import ThreadingTCPServer
from threading import Lock, Thread
from urllib.parse import urlsplit

MAX_PACKET_SIZE = 1400


class Link(ThreadingTCPServer):
    """A TCP proxy. A test may change its attributes at any time."""

    daemon_threads = True
    request_queue_size = 1024
    bits_per_second = float("inf")
    """Shared by all connections and both directions."""
    connect_delay_seconds = 0
    reset_offsets = ()
    """A connection is closed if it is open while `byte_count` passes one of these."""
    drops_large_packets = False

    def __init__(self, upstream_url, address):
        super().__init__(address, None)
        self.upstream, self.lock = urlsplit(upstream_url), Lock()
        self.url = "http://{}:{}".format(*self.server_address)
        self.byte_count = self.put_count = 0

    def finish_request(self, request, client_address):
        time.sleep(self.connect_delay_seconds)
        with suppress(OSError), socket.create_connection((self.upstream.hostname, self.upstream.port)) as upstream:
            Thread(target=self.forward_bytes, args=(request, upstream), daemon=True).start()
            self.forward_bytes(upstream, request)

    def forward_bytes(self, source, target):
        start_offset, is_stalled = self.byte_count, False
        with suppress(OSError):
            while data := source.recv(1 << 14):
                # TCP delivers nothing after a packet whose retransmissions are lost too.
                is_stalled |= self.drops_large_packets and len(data) > MAX_PACKET_SIZE
                if is_stalled:
                    continue
                with self.lock:
                    time.sleep(8 * len(data) / self.bits_per_second)
                    self.byte_count += len(data)
                    self.put_count += data.startswith(b"PUT ")
                if any(start_offset < offset <= self.byte_count for offset in self.reset_offsets):
                    break
                target.sendall(data)
        with suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


@contextmanager
def start_link(upstream_url, address=("127.0.0.1", 0)):
    with Link(upstream_url, address) as link:
        Thread(target=link.serve_forever, args=(0.05,), daemon=True).start()
        try:
            yield link
        finally:
            link.shutdown()


def run_over_link(cloud, link, *arguments):
    variables = {**cloud.variables, "AWS_ENDPOINT_URL_S3": link.url}
    return replace(cloud, variables=variables).run_command(*arguments, check=False)
