"""A host of whose key the bank's folder has no record."""

from harness.clearing import house_bank_and_shop
from harness.domains import Host, Member
from restores.runbooks import copy


def unrecorded_teller() -> tuple[Member, Member, Host, Host]:
    """Returns the house, the bank, the teller and a till. The folder `other` has granted the teller."""
    house, bank, shop, _ = house_bank_and_shop()
    copy("bank", "backup")
    teller, till = bank.host("teller"), shop.host("till").recv()
    copy("bank", "other")
    copy("backup", "bank")
    teller.must_pay(till)
    return house, bank, teller, till
