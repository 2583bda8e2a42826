# TR-34: A wrong TRC stayed in `certs/` after its admission was corrected

- **Found by** an independent model tester.
- **Showed as** the right TRC left as `*.replaced`, and the wrong one offered to a parent after a restart.
- **Cause.** A replica saved only TRCs that its folder had lacked when it was last read, but it had since displaced that file itself.
- **Fix.** After its start it saves every TRC that is news. Saving what is there writes nothing.
- **Cost.** One more reading of that domain's files when a reload brings a TRC.
- **Test.** `a_trc_that_was_in_the_folder_is_saved_again_once_another_has_displaced_it`.
