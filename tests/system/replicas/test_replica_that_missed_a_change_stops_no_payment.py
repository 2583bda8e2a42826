"""One replica of three that returns with the folder that it had does not undo what its siblings keep up (S4, T8, O2).

alice and bob are children of house. bob's first replica is switched off while he changes something, so its machine
gets no export. It then starts as it was. Control: it gets the export before it starts.
"""

import time

import pytest

from harness.timing import sample, wait
from harness.verdict import judge

from .absence import LIFETIME, Absence

pytestmark = pytest.mark.long


def test_new_link_stays() -> None:
    it = Absence()
    it.net.link(it.house, it.bob)
    del it.house.interfaces[it.link], it.bob.interfaces[it.link]
    it.apply()
    wait("a path over the new link", lambda: it.is_offered(it.net.links))
    it.end()
    it.judge_payments(after=15)


def test_drained_link_stays_out() -> None:
    it = Absence(links=2)
    wait("a path over the link", lambda: it.is_offered(it.link))
    it.bob.settings = {"drained": [it.link]}
    it.apply()
    wait("the drain", lambda: not it.is_offered(it.link))
    it.end()
    offers = sample(lambda: it.is_offered(it.link), 15)
    judge(any(offers), f"{sum(offers)} of {len(offers)} lookups offer the drained link; /health: {it.health()}")


def test_new_forwarding_key_stays() -> None:
    it = Absence(lifetime=LIFETIME)
    it.bob.pki("keys", "--replace", "forwarding")
    it.apply()
    time.sleep(LIFETIME + 5)
    (it.bob.dir / "keys/master1.key").unlink()
    it.apply()
    it.end()
    it.judge_payments(after=LIFETIME + 5)
