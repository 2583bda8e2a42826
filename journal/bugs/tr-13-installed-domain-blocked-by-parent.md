# TR-13: An installed domain was blocked by a parent that had not installed it

- **Found by** an independent model tester.
- **Showed as** a bank that listed the domain's TRC, and never got a path to it.
- **Cause and fix.** The parent dropped that domain's chains. They now come from the core, as in [TR-2](tr-2-news-stopped-at-a-dead-parent.md).
- **Test.** `tests/system/certificates/test_installed_domain_is_reached_through_a_parent_without_it.py`.
