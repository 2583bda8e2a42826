"""A BIC moves while all links of the payer's member are cut. They then return. That is done up to three times.

No payment that is made after the move may reach the former owner. Control: the links are not cut.
"""

from harness import main
from moving import check

main(lambda: check(2, 3))
