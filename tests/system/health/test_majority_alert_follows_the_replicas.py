"""The alert TessaMajorityLost fires with one replica of three, and not with two.

The rule is that of deploy/monitoring/alerts.yml. Control: all three replicas run, and one of them is restarted.
"""

import operator
import re
import time

from harness.machines import Network
from harness.setting import BIN, CONTROL
from harness.timing import comes_true
from harness.verdict import judge_faults, need

COMPARISONS = {"==": operator.eq, ">": operator.gt, "<": operator.lt, ">=": operator.ge, "<=": operator.le}


def test_majority_alert_follows_the_replicas() -> None:
    rules = (BIN / "checkout" / "deploy" / "monitoring" / "alerts.yml").read_text()
    rule = re.search(r"alert: TessaMajorityLost\s+expr: (\w+) (\S+) (\d+)\n", rules)
    need(rule, "the rule is no longer one comparison")

    def fires(replica, expected):
        def is_as_expected():
            value = replica.metric(rule[1]) if replica.health() else None
            return value is not None and COMPARISONS[rule[2]](value, int(rule[3])) == expected

        return comes_true(40, is_as_expected) == expected

    net = Network()
    house, bank = net.member("house"), net.member("bank", replicas=3)
    net.link(house, bank)
    net.enrol().start()
    first, second, third = bank.replicas
    if CONTROL:
        first.restart()
        judge_faults(fires(first, False) and "it fires with three replicas", "it is silent with three replicas")
    second.kill()
    third.kill()
    alone = fires(first, True)
    second.start()
    # Its catching up has ended by then.
    time.sleep(15)
    with_two = fires(second, False)
    judge_faults(
        [not alone and "it is silent with one replica of three left", with_two and "it fires with two of three"],
        "it fires with one replica of three, and not with two",
    )
