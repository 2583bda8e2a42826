"""TR-50: A TRC that is published ahead of its start makes every replica of the domain unhealthy until then, with alarms that are false.

T13, O4; joining.md: "give a long ceremony `--starts`". The domain has one ban. Control: the TRC starts at once.
"""

import time

from harness import CONTROL, Network, ceremony, need, note, pki, run, tell, verdict, within


def main() -> None:
    net = Network()
    house = net.add("house", "7-ff00:0:1", core=True)
    bank, shop = net.add("bank", "7-ff00:0:10"), net.add("shop", "7-ff00:0:11")
    net.link(house, "child", bank)
    net.link(house, "child", shop)
    trc = net.found(house)
    net.start()
    need(within(30, lambda: bank.reaches(shop)), "no paths")
    pki("ban 7-ff00:0:99 --force --net house")
    need(within(10, lambda: all(it.page("/health").strip() == "ok" for it in net.members)), "an alarm before")

    pki(f"cert {house.isd_as} root --net house --out root.crt")
    house.reload()
    starts = time.strftime("--starts %Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 3600))
    update = ceremony("S2", [house], f"root.crt --grace 2h {'' if CONTROL else starts}", trc)
    tell(f"trc publish {update} --net house")
    time.sleep(6)
    # What the alarm asks for.
    tell(f"trc publish {update} --net house")
    shop.stop(1)
    shop.start(1)
    time.sleep(6)
    note(f"a replica that has just started knows these bans: {shop.status()['banned']}")
    ill = {it.name: said for it in net.members if (said := it.page("/health").strip()) != "ok"}
    verdict(ill, f"{len(ill)} of 3 members are unhealthy; the bank says: {ill.get('bank')}", "all say ok")


run(main)
