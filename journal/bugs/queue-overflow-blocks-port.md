# queue-overflow-blocks-port

After an overflow, a port's queue dropped everything until it had drained.

- **Status:** fixed
- **Found by:** an independent check of the documented exceptions.
- **Symptom:** A switch that lacked CPU time lost every packet for seconds.
- **Cause:** The limit fell from 8 MiB to 288 KiB while 8 MiB were queued.
- **Fix:** If the oldest frame of such a queue is 0.5 s old, the queue is cut to an even sample that fits the lower limit. Evicting the
  oldest frames would only move the gap, and cutting at once would lose a burst that a fast worker can forward.
- **Cost:** One pass over the queue.
- **Test:** `TestSlowWorkerLosesFramesEvenly` (an interval lost every frame).
