# The lab sends changes through the client's queue

The lab sent a tenant's next change only after the previous result, so it could not offer one tenant more than one
change per round trip. Its own retry loop, with a 750 ms timeout, also set the delay of a silent failure.

## What the history needs

The queue returns one result per transaction and hides its attempts. Three options were considered, and only the last was built.

| Option | Result |
| --- | --- |
| One attempt from `Submit` to the result | `minority_refusal` loses the replica, `refused_attempt_count` is always 0, and a refused request that was applied passes. |
| An observer in `client.QueueOptions` | Public API that only the lab needs, and the lab would trust the code that it checks. |
| A recording `http.RoundTripper` | Every check keeps its input, and each result of the queue is compared with the response. It decodes each body once more, and bypasses the client's own connection handling. |

`RetryTimeout` is the other setting that is not the default. After 15 s without a quorum the outcome would stay unknown, and no check that needs the model could run.

A tenant without pending changes takes the shortest of six queues. With a hash of the tenant, a sixth of the tenants
would share the stream's queue in `ordered-stream`. The two were not compared by measurement.

## What batches changed in the checker

Both were found by reading, and have tests.

- The writes of a batch have equal intervals. The register model allowed any write with a higher version, so Porcupine could try
  every subset of them. A write is now legal only directly after its predecessor, which accepts the same histories.
- A retry returns the stored rejection of an earlier attempt, and a later transaction of the same batch may have deleted the
  rule that it names. The conflict is now sought from the first attempt with an unknown outcome.

Stale and duplicate batches rarely arise by chance in a short run, so the lab sends them itself. Broken builds apply a stale batch,
apply a duplicate, and reverse the client's queue. All three are caught.
