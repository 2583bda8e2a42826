"""Prometheus, on what real processes export: no shipped alert holds in a sound network, and each fault has its own.

An alert counts from when it is pending. `alerts.test.yml` has how long that lasts. Control: no fault.
"""

import json
import shutil
import time
from pathlib import Path

import pytest

from harness.domains import Network, cut
from harness.pages import get
from harness.process import Process
from harness.setting import BIN, CONTROL
from harness.timing import comes_true, wait
from harness.verdict import fault, held

PROMETHEUS = ("127.0.0.1", 9090)


def query(text: str) -> list[dict[str, str]]:
    answer = get(PROMETHEUS, f"/api/v1/query?query={text}", 3)
    return [it["metric"] for it in json.loads(answer)["data"]["result"]] if answer.startswith("{") else []


@pytest.mark.skipif(not shutil.which("prometheus"), reason="Prometheus is missing")
def test_alerts_follow_a_cut_and_a_crash() -> None:
    net = Network()
    house, bank = net.add("house", "7-ff00:0:1", core=True), net.add("bank", "7-ff00:0:20", replicas=3)
    first, second = net.link(house, "child", bank), net.link(house, "child", bank)
    pages = {"router-A": f"{bank.ip(1)}:9100"} | {f"control-{n}": f"{bank.ip(10 + n)}:9100" for n in bank.replicas}
    bank.settings["nodes"] = {name: {"metrics": address} for name, address in pages.items()}
    net.found(house)
    net.start()
    payer, till = bank.host("payer"), house.host("till").recv()
    payer.must_pay(till)
    payer.gateway()
    config = {
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(BIN / "checkout/deploy/monitoring/alerts.yml")],
        "scrape_configs": [
            {"job_name": "tessa", "static_configs": [{"targets": [*pages.values(), f"{payer.ip}:8000"]}]}
        ],
    }
    Path("prometheus.yml").write_text(json.dumps(config))
    options = "--config.file=prometheus.yml --storage.tsdb.path=series --web.listen-address=127.0.0.1:9090"
    Process().launch("prometheus", *options.split(), stderr=Path("prometheus.log"))
    wait("every scrape", lambda: len(query("tessa_alarms")) == len(pages) + 1)

    def expect(state: str, wanted: set[str], timeout: float = 20) -> None:
        def alerts() -> set[str]:
            payer.pay(till, timeout)
            time.sleep(1)
            return {it["alertname"].removeprefix("Tessa") for it in query("ALERTS")}

        if not comes_true(60, lambda: all(alerts() == wanted for _ in range(3))):
            fault(f"{state}: {query('ALERTS')}, and not {wanted}")

    expect("with no fault", set())
    if not CONTROL:
        cut(first)
        of_a_cut = {"LinkDown", "NoSparePath", "Alarm"}
        expect("with one link cut", of_a_cut)
        cut(second)
        wait("the end of all paths", lambda: not bank.reaches(house))
        bank.stop(2, 3)
        expect("with no link, and one replica", of_a_cut | {"PaymentsFailing", "Down", "MajorityLost"}, 1)
    held("each alert holds only in its fault")
