"""A silent repeat of a delivered payment is never told "not sent".

A relay loses the first reply, and the receiving gateway is stopped as planned. Java's HttpURLConnection, with its
defaults, POSTs again and shows only the second outcome. Control: the reply is not lost.
"""

import subprocess
from pathlib import Path

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, PORTS
from harness.tcp import relay
from harness.verdict import judge, need

CLIENT = """
public class Pay {
  public static void main(String[] a) throws Exception {
    var c = (java.net.HttpURLConnection) java.net.URI.create(a[0]).toURL().openConnection(java.net.Proxy.NO_PROXY);
    c.setDoOutput(true);
    c.setRequestProperty("Idempotency-Key", "payment");
    c.setRequestProperty("Tessa-Log", a[1]);
    c.getOutputStream().write("pay 100".getBytes());
    System.out.println(c.getResponseCode());
  }
}
"""


def test_silent_repeat_is_not_told_not_sent() -> None:
    start_network()
    application, port, dropped = Application(), next(PORTS), []
    alice, bob = Gateway("alice"), Gateway("bob", application)
    alice.pay(bob, "earlier")

    def loses(reply):
        if is_lost := not dropped and not CONTROL:
            dropped.append(reply)
            bob.stop()
        return is_lost

    relay(port, alice.connect, loses)
    Path("Pay.java").write_text(CLIENT)
    url = f"http://127.0.0.1:{port}{alice.target(bob)}"
    status = subprocess.run(["java", "Pay.java", url, alice.log_id()], capture_output=True, text=True).stdout.strip()
    need(application.got("payment") and status, "the payment was not made")
    judge(status not in ("200", "504"), f"the application has the payment, and the payer's one call returned {status}")
