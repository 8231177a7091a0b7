# Defaults that refuse

**Problem.** An independent check listed defaults that were unsafe under the project's own assumptions. The documents admitted most of them, which protects nobody.
Each now refuses, says what to do, and has a switch for those who know better.

| Default | What it allowed | Now | What lost |
|---|---|---|---|
| `verify` with no `--header` believed a majority | 60% may collude, and so forge a proof of any bytes. `ground_randomness` does, for all three checkers. | It needs `--header` or `--votes-only`. | A default quorum above all that colluders could seat. A proof has only the votes on which the chain accepted the blob, so genuine ones would fail as if forged. To take `--quorum` as consent: users give the chain's quorum, which is the unsafe one. |
| `get --slot` with no decision took any signed header, and warned | A builder can sign other bytes for its slot at any time, and a script reads only the status. | It needs a decision, `--header` or `--any-header`. It waits for the decision until the slot ends. | |
| API keys over plain HTTP on any address | Anybody on the path has the key. | Off loopback it needs `http.tls` or `http.plaintext`. The client takes a bare address to be `https://` if it has a key. | To spare private addresses: a cloud host's private address is often its public one, translated. |
| A plain gateway took no lock | Two of them wrote over each other's notes of quotas and receipts. | It locks `data_dir`, as a node does. | To lock only the notes of its own key: the documents promise more, and one rule is simpler. |

The light client's `get` needs no change, since it checks the bytes against the commitment that it was given. A JWT still crosses plain HTTP: its secret does not, and
a token is good for a minute.
