"""A certificate as a stock CA issues it, which starts at the moment of its issue."""

import re
from pathlib import Path

from harness import Member

from rig.commands import run


def renew(member: Member, ca: Member) -> None:
    """Signs the member's certificate again, for the same key and from now on, and has the member accept it."""
    (chain,) = (member.dir / "crypto/as").glob("*.pem")
    own, issuer = re.findall(r"-----BEGIN.*?-----END CERTIFICATE-----\n", chain.read_text(), re.S)
    Path("issuer.crt").write_text(issuer)
    key, ca_key = member.dir / "crypto/as/cp-as.key", ca.dir / "crypto/ca/cp-ca.key"
    x509 = ["openssl", "x509", "-copy_extensions", "copy"]
    request = run(*x509, "-x509toreq", "-key", key, input=own)
    renewed = run(*x509, "-req", "-CA", "issuer.crt", "-CAkey", ca_key, "-days", 4, input=request)
    Path("renewed.pem").write_text(renewed + issuer)
    member.pki("accept", "renewed.pem")
