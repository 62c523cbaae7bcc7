# wide-networks-batch-blocks-all-replicas

A tenant's batch that changed many wide networks in each transaction blocked every replica.

- **Status:** fixed
- **Found by:** an independent check of the clients and the API.
- **Symptom:** 990 transactions in 24 networks on 2,000 hosts raised the peak memory by 1,100 MiB, and blocked another tenant for 8 s.
- **Cause:** Each affected network of each transaction lists its span. Only the length of a batch bounded that.
- **Fix:** The batch's budget counts the span of each network beyond a transaction's widest. It estimates a span from the network's own
  ports and from whether it has a peer, so a refusal reveals neither hosts nor a peer's size. The peak memory then rose by 39 MiB.
  Each host of a further network is also charged.
- **Cost:** A batch has room for 512 further peered networks, however narrow they are.
- **Test:** `TestBudgetCountsTheSpanOfEachFurtherNetwork` admitted all 1,000 transactions.
