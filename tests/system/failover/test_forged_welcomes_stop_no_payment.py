"""A carrier that forges welcomes cannot keep a payer from its payee by another carrier (F3).

north drops all of alice's packets. It answers data with "unknown session", and each hello with a welcome under a key
of its own making, which nobody vouches for. south is sound, and 20 ms further. Control: north forges only the refusals.
"""

import hmac
from hashlib import sha256

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from harness.setting import CONTROL
from harness.timing import tally
from harness.verdict import judge

from .carrier import DATA, Carrier, Packet

HELLO, WELCOME, REFUSAL, UNKNOWN_SESSION = 0x21, 0x29, 0x2B, b"\1"


def forge_welcome(hello: bytes) -> bytes:
    """The second message of Noise IX. Whoever has seen the first can make one."""
    head, ephemeral, static, credential = hello[:12], hello[12:44], hello[44:76], hello[76:]
    own = X25519PrivateKey.generate()
    message = public = own.public_key().public_bytes_raw()
    chain = digest = b"Noise_IX_25519_AESGCM_SHA256".ljust(32, b"\0")
    for part in b"tessa session 2" + head, ephemeral, static, credential, public:
        digest = sha256(digest + part).digest()
    for their_keys, plain in ([ephemeral, static], public), ([ephemeral], bytes(13) + credential):
        for theirs in their_keys:
            secret = hmac.digest(chain, own.exchange(X25519PublicKey.from_public_bytes(theirs)), sha256)
            chain = hmac.digest(secret, b"\1", sha256)
        sealed = AESGCM(hmac.digest(secret, chain + b"\2", sha256)).encrypt(bytes(12), plain, digest)
        message, digest = message + sealed, sha256(digest + sealed).digest()
    return message


def test_forged_welcomes_stop_no_payment() -> None:
    def passes(packet: Packet) -> bool:
        port = int.from_bytes(packet.datagram[2:4])
        if packet.kind == DATA:
            carrier.send_back(packet.udp_reply(port, bytes([REFUSAL]) + packet.name + UNKNOWN_SESSION))
        elif packet.kind == HELLO and not CONTROL:
            welcome = forge_welcome(packet.datagram[21:])
            carrier.send_back(packet.udp_reply(port, bytes([WELCOME]) + packet.name + welcome))
        return False

    carrier = Carrier(is_south_far=True)
    carrier.outward = passes
    replies = carrier.pay(10, rate=10)
    late = sum(it.outcome != "acknowledged" or it.took > 2 for it in replies)
    judge(late, f"{late} failed or took over 2 s: {tally((it.outcome, it.body.get('reason')) for it in replies)}")
