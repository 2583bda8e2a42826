# KC-6: Names in a shared `recv --out` folder did not sort by arrival

- **Found by** an independent model tester.
- **Showed as** two receivers' files in the wrong order, after their clock was set back by 1.5 s.
- **Cause.** A receiver read the folder's last name only when it started.
- **Fix.** It reads the folder's attribute before each name. A shared folder thus needs extended attributes for this, as an emptied one does.
- **Test.** `test_names_in_a_shared_folder_sort_by_arrival.py`.
