"""Writes down which gateways' packets cross which link. It reads only what is in the clear."""

import json
import select
import socket
import struct

# Only gateways have this address. The two hosts stand 28 bytes into a SCION header.
GATEWAYS = socket.inet_aton("127.0.0.1") * 2
SO_TIMESTAMP, CARRIERS = 29, set()


def packets(data):
    hosts = 28
    while (hosts := data.find(GATEWAYS, hosts + 8)) >= 0:
        head = hosts - 28
        udp = data[head + data[head + 5] * 4 :][:23]
        if data[head + 4] == 17 and len(udp) >= 21 and udp[4:6] == data[head + 6 : head + 8]:
            kind, session = udp[8] & 15, udp[9:17]
            # A hello names its sender's endpoint, and answers come from the last.
            if kind == 1 and udp[21:] == b"\xff\xff":
                CARRIERS.add(session)
            source, to, length = struct.unpack_from(">HHH", udp)
            # A knock is shorter than any answer.
            yield source, to, kind, session in CARRIERS and length > 100


def listen(links, file):
    """`links` gives the two networks of each link. Like packets get one line in a tenth of a second."""
    taps, last = {}, {}
    for link in links:
        for end in 1, 2:
            tap = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_UDP)
            tap.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 24)
            tap.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMP, 1)
            tap.bind((f"127.1.{link}.{end}", 0))
            taps[tap] = link
    with open(file, "w", buffering=1) as out:
        while True:
            for tap in select.select(taps, [], [])[0]:
                data, [(_, _, stamp)], *_ = tap.recvmsg(1 << 16, 64)
                seconds, micros = struct.unpack("ll", stamp)
                at = seconds + micros / 1e6
                for packet in set(packets(data)):
                    if at - last.get((taps[tap], packet), 0) > 0.1:
                        last[taps[tap], packet] = at
                        line = dict(zip(("source", "to", "kind", "is_answer"), packet, strict=True))
                        print(json.dumps({"event": "wire", "at": at, "networks": links[taps[tap]], **line}), file=out)
