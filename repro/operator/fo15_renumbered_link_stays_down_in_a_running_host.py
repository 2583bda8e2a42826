"""FO-15: a running host takes a link for down for good, once one end has had another number.

Breaks F4, L11 and O3. The bank gives its end of a link a wrong number, and puts that right. Later
both ends drain the link and take it back into use. The bank's running host never uses it again.
Trigger: the wrong number. Control: it is left out.
Cause: the sender knows one link for each end, the last that it saw, so the far end's "up" goes to
the link that no longer exists.
"""

from harness import CONTROL, Network, main, need, time, verdict, wait, within


def script():
    net = Network()
    house, bank = net.member("house"), net.member("bank")
    link = net.link(house, bank)
    net.enrol().start()
    payer, payee = bank.host(), house.host()
    payer.first_payment(payee)

    for old, new in [] if CONTROL else [(link, 7), (7, link)]:
        bank.interfaces[new] = bank.interfaces.pop(old)
        bank.apply()
        payer.grant()
        time.sleep(3)
        payer.first_payment(payee)

    for member, drained in [(house, [link]), (bank, [link]), (bank, []), (house, [])]:
        member.settings = {"drained": drained}
        member.apply()
        time.sleep(2)
    wait("the link to return", lambda: bank.paths(house))
    need(within(10, lambda: bank.host().pays(payee)), "a new host does not pay either")
    took = within(30, lambda: payer.pays(payee))
    verdict(
        not took
        and "the link is up and a new host pays, but for 30 s the running host's payments end "
        f"{list(payer.ends.values())[-1][::2]}",
        "the running host pays again",
    )


main(script)
