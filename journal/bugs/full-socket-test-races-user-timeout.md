# full-socket-test-races-user-timeout

`TestMessagesStayInOrderWhenTheSocketIsFull` timed out on an overloaded machine. The product was correct.

- **Status:** fixed
- **Found by:** CI with the race detector.
- **Symptom:** In 60 s, no connection carried all 3,000 messages of a round.
- **Cause:** The receiver reads nothing while the test queues 19 MB. That took 0.8 to 5.3 s, and TCP's user timeout ends
  a connection whose window is closed for 1.5 s.
- **Fix:** The test raises the user timeout of its connection. It runs one round with the same messages, and now allows no gap and no reconnection.
- **Cost:** None.
- **Test:** `TestMessagesStayInOrderWhenTheSocketIsFull`.
