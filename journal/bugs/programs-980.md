# programs-980: frames that a parent feeds can stay on its machine

A program whose stdin is a pipe stays beside the stage that feeds it, unless its parent holds the other end. That was looked at after the exec, when the parent may have written its input and closed the pipe.

**Found by** a chance failure of `test_threads_that_feed_their_frames`. Repeated on a busy machine, eight frames were spread unevenly over four machines in about two runs of five.

**Fix.** It is looked at before the exec. All of 129 runs were then even. The test is `test_a_frame_whose_parent_feeds_it_at_once_is_no_stage_of_a_pipeline`.
