"""A client on libcurl pays twice: it POSTs again by itself when its kept connection dies.

One run of curl, under another name, makes two payments through a relay, which drops the reply to the second.
Control: curl goes by its own name.
"""

import select
import socket
import subprocess

from harness import CONTROL, PORTS, Application, Gateway, main, need

from rig.tcp import accept_all


def check():
    application, port, dropped = Application(), next(PORTS), []
    alice, bob = Gateway("alice"), Gateway("bob", application)
    alice.pay(bob, "earlier")

    def relay(client):
        with alice.connect() as gateway:
            while True:
                for source in select.select([client, gateway], [], [])[0]:
                    if not (data := source.recv(1 << 16)):
                        return
                    if source is gateway and application.got("second") and not dropped:
                        dropped.append(data)
                        return
                    (client if source is gateway else gateway).sendall(data)

    accept_all(socket.create_server(("127.0.0.1", port)), relay)
    options = [] if CONTROL else ["--user-agent", "treasury/1.0"]
    post = [*options, "-s", "--noproxy", "*", "-m", "20", "-o", "/dev/null", "-w", "%{http_code} ", "-d", "pay 100"]
    post.append(f"http://127.0.0.1:{port}{alice.target(bob)}")
    command = ["curl", "-H", "Idempotency-Key: first", *post, "--next", "-H", "Idempotency-Key: second", *post]
    statuses = subprocess.run(command, capture_output=True, text=True).stdout.split()
    need(application.got("second") and dropped, f"the second payment was not made: {statuses}")
    count = [it.key for it in application.deliveries].count("second")
    return count > 1, f"curl showed {statuses}, and the application has {count} of the second payment"


main(check)
