"""A replica whose key nobody trusts does not speak while its siblings can (S4).

bob's first replica is switched off while the others get his next key, and the old one is revoked. It then starts as it
was. Control: it gets the next key before it starts.
"""

import pytest

from harness.commands import pki
from harness.timing import wait

from .absence import LIFETIME, Absence


@pytest.mark.long
def test_replica_without_a_trusted_key_leaves_speaking_to_a_sibling() -> None:
    def has_next_key() -> bool:
        it.bob.pki("pull", check=False)
        it.bob.replicas[1].export(check=False)
        return old not in pki(f"digests --whole --net {it.bob.replicas[1].dir}").stdout

    it = Absence(lifetime=LIFETIME)
    old = pki(f"digests --whole --net {it.absent.dir}").stdout.split()[0]
    it.apply("--next")
    it.house.pki("revoke", it.bob.ia, old)
    wait("the next key's certificate", has_next_key)
    it.end()
    it.judge_payments(after=LIFETIME + 5)
