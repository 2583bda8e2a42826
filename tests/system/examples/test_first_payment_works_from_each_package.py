"""The first page of the manual works in an empty folder, from the Debian package and from the tarball.
No link in their manual is dead.

Each is installed as the manual says, over a layer on the system's folders that only this test sees.
"""

import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from harness.commands import run, shell
from harness.setting import BIN, WORK
from harness.verdict import judge_faults

CHECKOUT = Path(__file__).parents[3]

pytestmark = pytest.mark.skipif(not shutil.which("dpkg-deb"), reason="dpkg is missing")


def dead_links(manual: Path) -> list[str]:
    links = [(page, it) for page in manual.rglob("*.md") for it in re.findall(r"\]\(([^)#:]+)[)#]", page.read_text())]
    return [f"{page.name} links to {it}, which is missing" for page, it in links if not (page.parent / it).exists()]


def pay_after(install: str, prefix: str) -> None:
    run(CHECKOUT / "packaging" / "package", BIN / "tessa", WORK)
    shell("mkdir layers empty && mount -t tmpfs none layers")
    for number, folder in enumerate(["/usr", "/etc", "/var/lib/dpkg", "/var/log"]):
        upper, work = WORK / "layers" / f"upper{number}", WORK / "layers" / f"work{number}"
        shell(
            f"mkdir {upper} {work} && mount -t overlay -o lowerdir={folder},upperdir={upper},workdir={work} o {folder}"
        )
    shell(install)

    page = Path(prefix, "share/doc/tessa/docs/start.md").read_text()
    commands = "\n".join(re.findall(r"```sh\n(.*?)```", page, re.DOTALL))
    env = os.environ | {"PATH": f"{prefix}/bin:{os.environ['PATH']}", "no_proxy": "*"}
    done = subprocess.run(
        ["bash", "-ec", commands], cwd="empty", env=env, stdout=subprocess.PIPE, text=True, timeout=90
    )
    paid = len(re.findall(r'"outcome": ?"acknowledged"', done.stdout))
    units = Path(prefix, "lib/systemd/system").glob("tessa-*.service")
    programs = {it for unit in units for it in re.findall(r"^ExecStart=(\S+)", unit.read_text(), re.MULTILINE)}
    files = "lib/sysusers.d/tessa.conf", "lib/sysctl.d/60-tessa.conf", "share/doc/tessa/deploy/monitoring/alerts.yml"
    faults = [
        (done.returncode or paid != 3) and f"exit {done.returncode}: {done.stdout}",
        programs != {f"{prefix}/bin/tessa"} and f"the units run {programs}",
        *(f"{file} is missing" for file in files if not Path(prefix, file).exists()),
        *dead_links(Path(prefix, "share/doc/tessa")),
    ]
    judge_faults(faults, "a payment, its repeat and one across a cut were acknowledged")


def test_the_debian_package() -> None:
    pay_after("dpkg --install tessa_*.deb", "/usr")


def test_the_tarball() -> None:
    pay_after("tar -xzf tessa-*-linux.tar.gz -C /usr/local --strip-components=1 --no-overwrite-dir", "/usr/local")
