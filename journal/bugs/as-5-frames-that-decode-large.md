# AS-5: A frame's limit did not bound what it decoded to

- **Found by** an independent model reviewer of what the code assumes of its libraries.
- **Showed as** a replica that grew from 19 to 648 MB on 48 frames of empty questions, and kept other hosts waiting.
- **Cause.** An empty element is 2 bytes on the wire and a whole structure in memory, and the input queue counted
  messages.
- **Fix.** Repeated elements are counted before decoding, by a table made from the schema, and a frame with more than
  one for 6 bytes is refused. Hosts' frames over 16 KiB wait undecoded while 1 MiB of them is queued.
- **Cost.** One more pass over each frame of over 768 bytes.
- **Test.** `a_frame_of_empty_elements_is_refused_at_any_depth_and_one_of_the_shortest_is_not` and
  `large_frames_wait_until_the_replica_has_taken_others_and_small_ones_pass`.
