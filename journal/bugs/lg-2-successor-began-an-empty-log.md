# LG-2: A successor with another `--bind` began an empty log

- **Found by** an independent model tester.
- **Showed as** a key booked twice and a stored message gone, after a restart with the same `--listen` while the old process was still stopping.
- **Cause.** A busy log with the same `--listen` was taken for that of a gateway in another network namespace. That was a guess, and so was taking the first of several logs that fit.
- **Fix.** A gateway takes the one log that fits best, and waits while it is busy. It refuses if several fit. If none fits, it also refuses beside an idle log that has stored messages.
- **Cost.** Two gateways of one folder with the same `--listen`, in different namespaces, need `--state` for their first start.
- **Test.** `a_successor_waits_for_its_log` and `a_gateway_that_cannot_tell_its_log_refuses`.
- **That left two guesses,** which a second model tester named. A gateway with two new addresses began a log beside its idle one, and so did one whose `--state` was on a disk that was not mounted.
- **The second fix.** A log is begun only if each that might be this gateway's has another gateway, which is not stopping. The host's folder notes each `--state`, so an absent log is told from a first start.
  `--new-log` decides it. `--new-id` could not, since it is given just when a log has moved, and is most likely to be looked for in the wrong place.
- **Not chosen.** Asking for `--new-log` at every first start needs no note, but breaks each installation script.
- **Its cost.** A further gateway needs `--state` if it first starts while another of its folder is stopped. A lost `--state` needs `--new-log`.
- **Its tests.** `no_log_is_begun_beside_one_whose_gateway_is_stopping`, `a_named_log_that_is_not_there_is_replaced_only_on_request`, and `gateway_log/test_no_empty_log_takes_the_place_of_the_last.py`.
- **Limits.** A gateway with two new addresses beside one that runs is a second gateway, which is how instances are made. With a read-only host's folder, a `--state` that exists and is empty is a new log.

## The third fix: clients that name no log

- **Showed as** `not_sent` for a paid key, from a restored or new log whose receiver was down, to a repeat with no `Tessa-Log`. And with a read-only host's folder, an empty mount point became a new log.
- **Cause.** A request that names no log was taken to mean this one. A folder that exists was taken for a first start.
- **Fix.** `not_sent` speaks for one log. Such a request is told `unknown` wherever an earlier log may have had the key: this one has replaced another, or the deadline is older than it. `Book::for_any_log` decides that for POST, GET and `/v1/outcomes`.
  A log is begun without `--new-log` only where a note of it can be kept.
- **Not chosen.** Refusing such requests would stop those clients' payments after every restore. Keeping the try open would leave each one that a busy receiver declines to the operator.
  Going back to `not_sent` after some days would be a guess, since a deadline can be any time.
- **Cost.** At such a log those clients never hear `not_sent` again, unless the operator has said it. A first start with a read-only host's folder needs `--new-log`.
- **Tests.** `gateway_log/test_later_log_calls_no_paid_key_not_sent.py`, and `test_empty_mount_point_begins_no_log_beside_a_read_only_folder`. All four failed before.
  Two older tests take the new steps, and judge as before: WG-6's gives `--new-log`, and that of a late request gives `Tessa-Log`.
- **Left.** If the notes are lost too, the start is byte for byte a first one, and a repeat with a timeout or a deadline still to come is a new payment. Only denying `not_sent` to every client that names no log would be safe then, and the manual's first `curl` is one.
  `test_nor_one_whose_repeat_has_no_deadline` is expected to fail.

## The end

The third fix is gone again. [Every request names its log](../naming-the-log.md), so the case below no longer arises, and its test holds.

## Why the rest stayed open until then

A gateway with no log and no note, a repeat with no past deadline and no `Tessa-Log`, and a receiver that is down: each input equals that of a new member's first payment to a receiver that is down. The manual promises `not_sent` there. These were judged by argument only:

| Way | Why not |
| --- | --- |
| A note outside `data/` | It is lost with the machine, and a new one gets the same grant |
| A note at the replicas | They would have to tell a lost log from a further gateway by its addresses, which is the guess that LG-2 began with |
| Asking the receiver before `not_sent` | It is down, and no payment to one that is down would ever end |
| `--new-log` at every first start | Each installation script would then give it always, also after a loss |
