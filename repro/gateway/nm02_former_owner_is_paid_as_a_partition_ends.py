"""A BIC moves while the payer's member and one of its cores are cut off from all others. The links then return.

No payment that is made after the move may reach the former owner. Control: the links are not cut.
"""

from harness import main
from moving import check

main(lambda: check(1, 2, 5, 6))
