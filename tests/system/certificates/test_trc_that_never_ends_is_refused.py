"""A TRC ends at 99991231235959Z, which X.509 uses for "never". The PKI draft (version 15) has verifiers reject it.

Control: it ends a year from now.
"""

import base64
import re
from datetime import datetime
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization

from harness.commands import pki
from harness.setting import CONTROL
from harness.verdict import judge


def prolong(file: Path, names_issuer: bool = False) -> bytes:
    """Signs a certificate of the member's folder again, with no end, and if so with its issuer's name."""
    old = x509.load_pem_x509_certificate(file.read_bytes())
    life = old.not_valid_before_utc, datetime(9999, 12, 31, 23, 59, 59)
    draft = x509.CertificateBuilder(old.issuer, old.subject, old.public_key(), old.serial_number, *life)
    for it in old.extensions:
        draft = draft.add_extension(it.value, it.critical)
    if names_issuer:
        key_id = old.extensions.get_extension_for_class(x509.SubjectKeyIdentifier).value.digest
        draft = draft.add_extension(x509.AuthorityKeyIdentifier(key_id, [x509.DirectoryName(old.issuer)], 1), False)
    key = serialization.load_pem_private_key(file.with_suffix(".key").read_bytes(), None)
    file.write_bytes(draft.sign(key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM))
    return file.read_bytes()


def test_trc_that_never_ends_is_refused() -> None:
    pki("cert 7-1 sensitive regular root --net core --out core.crt")
    if not CONTROL:
        Path("core.crt").write_bytes(b"".join(map(prolong, Path("core").rglob("*.crt"))))
    if pki("trc build core.crt --cores 7-1 --out payload", check=False).returncode == 0 and not CONTROL:
        der = Path("payload").read_bytes()
        der = base64.b64decode(b"".join(der.splitlines()[1:-1])) if der.startswith(b"-----") else der
        Path("payload").write_bytes(der.replace(re.findall(rb"\x18\x0f(\d{14}Z)", der)[1], b"99991231235959Z", 1))
    done = pki("trc sign payload --net core --out base.trc", check=False)
    done = done if done.returncode else pki("trc verify base.trc", check=False)
    judge(done.returncode if CONTROL else "has no end" not in done.stdout, f"the last step says: {done.stdout}")


def test_certificate_that_names_its_issuers_certificate_is_refused() -> None:
    pki("cert 7-1 sensitive regular root --net core --out core.crt")
    Path("core.crt").write_bytes(b"".join(prolong(it, not CONTROL) for it in Path("core").rglob("*.crt")))
    pki("trc build core.crt --cores 7-1 --out payload")
    done = pki("trc sign payload --net core --out base.trc", check=False)
    judge(done.returncode if CONTROL else "authorityCertIssuer" not in done.stdout, f"sign says: {done.stdout}")
