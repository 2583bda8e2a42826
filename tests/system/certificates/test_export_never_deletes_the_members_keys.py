"""`export` leaves the member's own keys alone, also if --out reaches them by a symlink or a bind mount.

Control: --out is a plain copy of the member's folder.
"""

import shutil
import subprocess

from harness.commands import tessa
from harness.machines import Network
from harness.setting import CONTROL, WORK
from harness.verdict import judge_faults, need, say


def keys(folder):
    return {str(it.relative_to(folder)): it.read_bytes() for it in folder.rglob("*.key")}


def linked_crypto(source, out):
    out.mkdir()
    (out / "crypto").symlink_to(source / "crypto")


def bind_mount(source, out):
    out.mkdir()
    subprocess.run(["mount", "--bind", source, out], check=True)


def source_links_to_out(source, out):
    """The keys were moved to the machine's folder, and the member's folder has links to them."""
    shutil.copytree(source, out)
    for name in keys(source):
        (source / name).unlink()
        (source / name).symlink_to(out / name)


def test_export_never_deletes_the_members_keys() -> None:
    net = Network()
    house = net.member("house")
    net.enrol()
    faults = []
    for arrange in (linked_crypto, bind_mount, source_links_to_out):
        for role in ("router", "ca"):
            source, out = (WORK / f"{arrange.__name__}-{role}-{it}" for it in ("source", "out"))
            shutil.copytree(house.dir, source)
            before = keys(source)
            (shutil.copytree if CONTROL else arrange)(source, out)
            done = tessa("pki", "export", role, "--net", source, "--out", out, check=False)
            need(not CONTROL or done.returncode == 0, done.stdout)

            def is_kept(name):
                return (source / name).exists() and (source / name).read_bytes() == before[name]

            lost = sorted(name for name in before if not is_kept(name))
            say(f"{arrange.__name__}, export {role}: exit {done.returncode}, lost {lost}")
            faults += [f"{arrange.__name__}/{role} lost {len(lost)} (exit {done.returncode})"] * bool(lost)
    judge_faults(
        faults and f"export deleted the only copy of some of the member's {len(before)} keys: {', '.join(faults)}",
        f"all {len(before)} keys are still in the member's folder",
    )
