# LM-4: Many small payers are held back, though other lines have room (open)

- **Found by** a model tester.
- **Showed as** 10,984 of 75,659 payments refused and 1,700 `unknown`, with no fault, when 1,000 hosts offered half of what three lines carry. 20 hosts with the same load had none fail. With 600, ten payments took over 1 s. After a cut, hundreds of payers broke the second in about a third of the runs.
- **Cause.** By reading: a limit is a share of what its sender has lately sent, down to 200 bytes a second. A payer of a few packets a second then waits seconds for its tokens. Why it does not take an empty line meanwhile is not known.
- **Untried fix.** Let a limit hold no payment of a host that has next to nothing in flight there. Or let such a payment take any path that has no limit.
- **Test.** `failover/test_many_small_payers_use_all_three_lines.py` plays the 600 with `--full`, and is expected to fail. Not every run shows it.
