# Prior art

SplitRank combines re-ranking on the device with buffered asynchronous federated learning. Statements about other systems come
from their papers, documentation or source.

- **EdgeRec** (Alibaba, CIKM 2020) and **Kuaishou** (CIKM 2022) re-rank a server's candidates on the phone. EdgeRec trains
  centrally on uploaded logs. SplitRank's model is far smaller, because it learns from noisy uploads.
- **AdaRequest** (Alibaba, 2022) asks for a new page when the shopper's intent shifts. SplitRank keeps a library instead,
  because the time of that request would reveal behaviour.
- **FedBuff** (AISTATS 2022) and **Papaya** (Meta, 2022) update the model once enough uploads have arrived, and discount late
  ones. **NVIDIA FLARE** 2.9 and **APPFL** 1.12 lose that buffer in a crash, whereas SplitRank keeps it in a replicated log.
  **Flower** 1.42 and the **Android ODP** server can store uploads durably, but have no such buffer built in.
- **PrivUnit** (Asi, Feldman and Talwar, 2022) is the local randomizer of a unit vector with the least variance. SplitRank
  approaches that variance with one byte.
- **Gboard** adds privacy noise to the aggregate. SplitRank adds it on the device, which needs no trusted server but more uploads.
- **Gorse** and **Metarank** learn item relations from raw events on a server. SplitRank derives those from orders, titles and
  a web site's views, never from the app's events, and reacts offline.
