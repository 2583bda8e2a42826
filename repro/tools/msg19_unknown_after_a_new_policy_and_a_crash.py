"""MSG-19: after a sender's policy has changed, a receiver's crash makes later payments unknown.

A gateway pays six endpoints of one host, and rereads a policy that forbids a network which no path
crosses. The host crashes and is started again. 5 s later each endpoint is paid once. All of those left
after the successor had opened, so all must be delivered (M9). But the sessions have moved to a new
`Peer`, which knows no `run` of the host, so the first welcome does not show that the others are gone.
In the control the policy stays.
"""

import http.client
import json
import subprocess
import time
from pathlib import Path

from harness import (
    ALICE,
    ALLOW_ALL,
    BOB,
    CONTROL,
    TESSA,
    Network,
    Program,
    avoiding,
    fault,
    held,
    reload,
    unsure,
    write,
)

ENDPOINTS = 6
network, policy = Network(), write("policy.yaml", ALLOW_ALL)
gateway = Program("gateway", "--net", network.net(ALICE), "--listen", "127.0.0.1:8001", "--policy", policy)
gateway.first_line()
socket = f"{network.ip(BOB)}:31000"


def receiver():
    command = [Path(TESSA).with_name("line_client"), "host", network.net(BOB), socket]
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    print(f"open 0 {ENDPOINTS - 1}", file=process.stdin, flush=True)
    process.stdout.readline()
    return process


def pay(endpoint):
    connection = http.client.HTTPConnection("127.0.0.1", 8001)
    connection.request("POST", f"/v1/messages?to={BOB},{socket}/{endpoint}", bytes(16))
    return json.load(connection.getresponse())


def failures():
    replies = [pay(it) for it in range(ENDPOINTS)]
    return [f"{it['outcome']}: {it['reason']}" for it in replies if it["outcome"] != "acknowledged"]


first = receiver()
before = failures()
if not CONTROL:
    reload(gateway, policy, avoiding("1-ff00:0:999"))
if before := before + failures():
    unsure(f"payments failed before the crash: {before}")
first.kill()
first.wait()
second = receiver()
time.sleep(5)
if after := failures():
    fault(f"{len(after)} of {ENDPOINTS} payments that left 5 s after the successor had opened failed ({after[0]})")
held("every payment after the restart was acknowledged")
