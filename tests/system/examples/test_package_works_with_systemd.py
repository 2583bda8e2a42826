"""The units and the package's script, on layers over the system's folders that only these tests see."""

import re
import shutil
from pathlib import Path

import pytest

from harness.commands import run, shell
from harness.setting import BIN, CONTROL, WORK, write
from harness.verdict import Fault, judge, need

CHECKOUT = Path(__file__).parents[3]

pytestmark = pytest.mark.skipif(
    not (shutil.which("systemctl") and shutil.which("dpkg-deb")), reason="systemd or dpkg is missing"
)


def install() -> None:
    """No systemd runs here, so it is told nothing, and the kernel's two limits are plain files."""
    shell("mkdir layers && mount -t tmpfs none layers")
    for number, folder in enumerate(["/usr", "/etc", "/var/lib/dpkg", "/var/log"]):
        upper, work = WORK / "layers" / f"upper{number}", WORK / "layers" / f"work{number}"
        shell(
            f"mkdir {upper} {work} && mount -t overlay -o lowerdir={folder},upperdir={upper},workdir={work} o {folder}"
        )
    shell("mount -t tmpfs none /run && mount -t tmpfs none /proc/sys && mkdir -p /proc/sys/net/core")
    run(CHECKOUT / "packaging" / "package", BIN / "tessa", WORK)
    shell("dpkg --install tessa_*.deb")


@pytest.mark.xfail(raises=Fault, strict=False, reason="PX-7: nothing starts tessa.target")
def test_gateway_alone_on_its_machine_starts_at_boot() -> None:
    """Only the manual's steps for a gateway are taken. Control: tessa.target is enabled too."""
    install()
    blocks = re.findall(r"```sh\n(.*?)```", (CHECKOUT / "docs/operate/running.md").read_text(), re.DOTALL)
    (line,) = (it for block in blocks for it in block.splitlines() if re.match("systemctl enable.*tessa-gateway@", it))
    units = [it for it in line.split()[2:] if not it.startswith("-")] + ["tessa.target"] * CONTROL
    run("systemctl", "--root=/", "enable", *units)
    wanted = {"multi-user.target"}
    for _ in range(3):
        folders = [Path(top, "systemd/system", f"{it}.wants") for top in ("/etc", "/usr/lib") for it in wanted]
        wanted |= {unit.name for folder in folders for unit in folder.glob("tessa*")}
    started = sorted(wanted - {"multi-user.target"})
    judge(not any(it.startswith("tessa-gateway@") for it in started), f"after `{line}`, a boot starts {started}")


@pytest.mark.xfail(raises=Fault, strict=False, reason="PX-12: the package sets its limit over a higher one")
def test_upgrade_keeps_the_operators_higher_limit() -> None:
    """The operator has set 128 MiB in /etc/sysctl.d, and the package is installed again. Control: no limit is set."""
    install()
    limit, before = Path("/proc/sys/net/core/rmem_max"), 212992 if CONTROL else 128 << 20
    for file in limit, limit.with_name("wmem_max"):
        file.write_text(f"{before}\n")
    if not CONTROL:
        Path("/etc/sysctl.d").mkdir(exist_ok=True)
        Path("/etc/sysctl.d/99-local.conf").write_text(f"net.core.rmem_max = {before}\n")
    Path("/run/systemd/system").mkdir(parents=True)
    stand_in = write("systemctl", "#!/bin/sh\n")
    stand_in.chmod(0o755)
    run("mount", "--bind", stand_in, shutil.which("systemctl"))
    shell("dpkg --install tessa_*.deb")
    after = int(limit.read_text().split()[0])
    need(after >= 4 << 20, "the package has not raised the limit")
    judge(after < before, f"net.core.rmem_max was {before}, and is now {after}")
