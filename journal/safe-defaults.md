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

## Small puts, and a proxy on the same host

| Default | What it allowed | Now | What lost, by argument |
|---|---|---|---|
| A quota counted only a payload's bytes | A put of 200 bytes takes 8 KiB of a folder, forty times its charge. | A put counts as at least 8 KiB, or a sixteenth of a quota under 128 KiB. | A surcharge on every put, which shrinks every rollup's quota. A flat 8 KiB, with which the smallest quota covers one put in eight hours. |
| Without keys, loopback served anybody | A proxy on the host opened the gateway to everybody. | A call that shows a proxy gets 401, unless `gateway.open` is set. | To need `open` on loopback too. It would close the hole wholly, but stop every local gateway that follows the guide. |

A proxy is known by its headers, by an outside name in `Host`, or by nginx's HTTP/1.0 with `Connection: close`. Three settings of nginx 1.22 are tested (real). A proxy that leaves no such sign is not noticed: one that only copies TCP, and [nginx with HTTP/1.1](bugs/outside-8.md).
A quota still does not count the rest of the segment in which a put lies, and one put may still exceed a whole quota, which leaves a debt.
