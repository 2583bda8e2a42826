"""A client sends its body in chunks, and its Content-Digest after them, as RFC 9530 lets it. So does the application.

Neither may arrive without its digest. Control: the digests are headers.
"""

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL
from harness.verdict import judge_faults

DIGEST = "Content-Digest: sha-256=:e30=:"
HEADERS = ["Transfer-Encoding: chunked", DIGEST if CONTROL else "Trailer: Content-Digest"]
CHUNKS = b"7\r\npay 100\r\n0\r\n" + (b"" if CONTROL else f"{DIGEST}\r\n".encode()) + b"\r\n"


class Chunking(Application):
    def reply(self, connection, status, body=b""):
        connection.sendall("\r\n".join(["HTTP/1.1 200 OK", *HEADERS, "", ""]).encode() + CHUNKS)


def test_signature_in_a_trailer_is_not_dropped() -> None:
    start_network()
    books = Chunking()
    alice, bob = Gateway("alice"), Gateway("bob", books)
    answer = alice.pay(bob, "plain", timeout=20).body["answer"]
    reply, came = alice.post(bob, "signed", CHUNKS, 20, HEADERS), books.got("signed")
    faults = [
        "body" in answer and "content-digest" not in answer.get("headers", {}) and f"the answer is {answer}",
        came and "content-digest" not in came.headers and "the payment came without its digest",
        not came and reply.status != 400 and f"the payment got {reply}",
    ]
    judge_faults(faults, f"the payment got {reply.status}, and the answer is {answer}")
