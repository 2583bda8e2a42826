# An overtaken answer ended the doubt about a later one

- **Found by** a model, reading the code. It was not seen on real processes.
- **Would show as** a core's empty answer that is served as whole, without a second core's word. That takes a slower answer to an earlier question.
- **Cause.** The older answer's segments were dropped, but it had already set the part's flags.
- **Fix.** An overtaken answer closes its question, and changes nothing else.
- **Test.** `an_overtaken_answer_ends_no_doubt_about_the_one_that_is_kept`, which failed without the fix.
- **Cost.** None.
