"""Datagrams as spec/datagrams.md lays them out, and a tap that overhears them."""

import asyncio
import ctypes
import socket
import struct
from contextlib import suppress

HELLO, SEED, ASK, CELLS, POLL, YES, WANT, STREAMED, VOUCH, PIECE, PAGE = 0, 5, 8, 9, 10, 11, 27, 28, 40, 64, 65
# A validator's datagram has its message's kind here, and ends with a tag. What is forged has a firewall mark.
KIND_AT, TAG_BYTES, FORGED = 9, 12, 0x4000
HEADERS, SO_ATTACH_FILTER, SO_RCVBUFFORCE = 28, 26, 33
LOAD_WORD, LOAD_OCTET, IF_ABOVE, IF_AT_LEAST, RETURN = 0x20, 0x30, 0x25, 0x35, 6


def number_of(ip):
    return int.from_bytes(socket.inet_aton(ip))


def header_in(page):
    """The slot and the commitment of a validator's `Page`."""
    return int.from_bytes(page[11:15], "little"), page[17:101]


def attach_filter(link, ranges):
    """Has the kernel pass only packets in which each (load, offset) gives a value from `least` to `most`."""
    code = []
    for index, (load, offset, least, most) in enumerate(ranges):
        to_refusal = 3 * (len(ranges) - index) - 1
        code += [(load, 0, 0, offset), (IF_AT_LEAST, 0, to_refusal, least), (IF_ABOVE, to_refusal - 1, 0, most)]
    code += [(RETURN, 0, 0, 1600), (RETURN, 0, 0, 0)]
    program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *it) for it in code))
    link.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", len(code), ctypes.addressof(program)))
    link.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 16 << 20)
    link.setblocking(False)


class Tap:
    """Calls `hear` with validators' datagrams that have got past the firewall. The members must be adjacent."""

    def __init__(self, hear, octets, sources=(), destinations=()):
        self.hear, self.raw = hear, socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_UDP)
        ends = [(12, sources), (16, destinations)]
        ranges = [(LOAD_WORD, at, number_of(them[0].ip), number_of(them[-1].ip)) for at, them in ends if them]
        ranges += [(LOAD_OCTET, HEADERS + at, it, it) for at, it in ({0: 1, 1: 0} | octets).items()]
        attach_filter(self.raw, ranges)
        # These came before the filter.
        with suppress(BlockingIOError):
            while True:
                self.raw.recv(1)
        asyncio.get_running_loop().add_reader(self.raw, self.read)

    def read(self):
        with suppress(BlockingIOError):
            while True:
                packet = self.raw.recv(200)
                self.hear(socket.inet_ntoa(packet[12:16]), socket.inet_ntoa(packet[16:20]), packet[HEADERS:])

    def close(self):
        asyncio.get_running_loop().remove_reader(self.raw)
        self.raw.close()
