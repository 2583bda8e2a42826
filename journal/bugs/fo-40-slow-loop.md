# FO-40: A slow `Driver` application still ended with most outcomes unknown

- **Found by** an independent model tester of [FO-2](fo-2-slow-application.md)'s fix.
- **Showed as** 219 to 333 unknown of 400, with the documented loop, 100 ms of work a message and 20 messages a second. The application had acknowledged 200.
- **Cause.** Late deliveries went back, and answers left, only at a turn. The loop empties the events between two turns, so each batch was longer than the last.
- **Fix.** A flush first sends back what is late. `next_event` also flushed every 20 ms, which was too little and caused
  [FO-46](fo-46-a-driver-never-came-to-its-next-turn.md). It now ends the loop instead.
- **Test.** `an_application_that_works_through_its_events_between_two_turns_leaves_nothing_unknown`, in which 100 of 101 were unknown.
- **Left.** Nothing runs during one message's work. Where that takes 10% of the timeout, 2% of the outcomes are unknown; it was 15 to 20%. At 30%, a sixth still are. A `Host` has a thread for this.
