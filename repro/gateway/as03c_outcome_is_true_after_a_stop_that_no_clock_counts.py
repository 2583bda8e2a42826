"""As as03b. The payment may be late, but its sender, who voids it meanwhile, must learn the truth."""

from harness import main
from suspend import pay_during_suspend

main(lambda: pay_during_suspend("1", may_be_late=True))
