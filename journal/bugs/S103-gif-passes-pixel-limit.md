# S103: a GIF of 68 bytes passed the limit on pixels

**Found by** the independent tester of the connectors to model servers (a model).

**How it showed.** Its screen was 16 by 16, and its frame 13,000 by 13,000.

**Cause.** Only a file's first size was read.

**Fix.** GIF frames, and further headers of a PNG or JPEG, count too. A GIF with an empty extension is refused, since the next tester hid a frame behind one.

**Test.** `tests/contract/jobs/test_gif_passes_pixel_limit.py` and `tests/jobs/test_image_frames.py`.

**Cost.** A walk of at most one step for each 64 bytes. A GIF's later frames past that bound are not read.
