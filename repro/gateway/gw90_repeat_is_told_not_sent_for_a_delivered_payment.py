"""Java's HttpURLConnection, with its defaults, is told 503 "not_sent" for a payment that was delivered.

A relay loses the first reply, and the receiving gateway is stopped as planned. The client POSTs again in silence,
and shows only the second outcome. Control: the reply is not lost.
"""

import select
import socket
import subprocess
from pathlib import Path

from harness import CONTROL, PORTS, Application, Gateway, main, need

from rig.tcp import accept_all

CLIENT = """
public class Pay {
  public static void main(String[] a) throws Exception {
    var c = (java.net.HttpURLConnection) java.net.URI.create(a[0]).toURL().openConnection(java.net.Proxy.NO_PROXY);
    c.setDoOutput(true);
    c.setRequestProperty("Idempotency-Key", "payment");
    c.getOutputStream().write("pay 100".getBytes());
    System.out.println(c.getResponseCode());
  }
}
"""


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
                    if source is gateway and not dropped and not CONTROL:
                        dropped.append(data)
                        bob.stop()
                        return
                    (client if source is gateway else gateway).sendall(data)

    accept_all(socket.create_server(("127.0.0.1", port)), relay)
    Path("Pay.java").write_text(CLIENT)
    url = f"http://127.0.0.1:{port}{alice.target(bob)}"
    status = subprocess.run(["java", "Pay.java", url], capture_output=True, text=True).stdout.strip()
    need(application.got("payment") and status, "the payment was not made")
    return status not in ("200", "504"), f"the application has the payment, and the payer's one call returned {status}"


main(check)
